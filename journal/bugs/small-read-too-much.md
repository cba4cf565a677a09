# A read of 180 counters was invalid for reading over 48 MiB

Area: reads and expiry. State: fixed.

**Found by** the model tester of transactions.

**How it showed.** Sixty short scans, each with a save of 1 MB on the disk behind three new keys in memory, got HTTP 400.

**Cause.** The pages held rows that no scan reached. Those were no work, so the call never became long, and only a long call lets go of the pages that it has passed.

**Fix.** A call also becomes long once it has fetched a slice's worth of bytes and lacks another page.

**Test.** `TestRowsThatNoScanReachesDoNotMakeAReadInvalid`.
