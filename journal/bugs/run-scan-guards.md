# A run's scans used up its operations

Area: clients. State: fixed.

**Found by** the model tester of the clients, and the model tester of transactions.

**How it showed.** An `Update` that deleted keys and then scanned with a limit, or a `ScanAll` of over 1,000 pages, ended as "more than 1000 operations".

**Cause.** Each page added a guard. A scan asked only for the keys that it lacked, so each key that the run had deleted cost a page, and pages were read again.

**Fix.** A scan skips what the run has read or has deleted by a prefix, and asks for as many more keys as it has deleted singly. When the guards would not fit, those of adjoining pages are joined by adding their digests. Joining at once would have had the replica sum each range again and again. One guard still covers at most 8 MiB of key names, so a run is limited to 4 to 8 GB of those; values do not count.

**Test.** `TestScansWithALimitPassWhatTheRunHasDeleted` and `TestARunReadsMorePagesThanARequestHasGuards`. `TestARunThatWritersStarveSaysSo` scanned one range twice, which now needs no second read, so it scans two.
