# Scans of one partition cost the square of their number

Area: reads and expiry. State: fixed.

**Found by** the model tester of the clients.

**How it showed.** Of 1,000 scans of one list of 5,000 keys, about 780 ran into their deadline.

**Cause.** The end of a hold woke all waiting calls. Each fetched a page, one took the hold, and the others dropped what they had read.

**Fix.** A call that is known to be long takes the hold before it fetches anything, and only the first of a partition's long calls is woken, in the order of their arrival.

**Test.** `TestScansThatWaitForEachOtherFetchTheirRowsOnce`.
