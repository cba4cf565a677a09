# No node started on a file system of 8 EiB, or of no size

Area: disk space. State: fixed.

**Cause.** The size became negative or zero as an `int64`, and the log's limits were derived from it.

**Fix.** The account takes both for a disk of 1 PiB. If such a disk does fill, the failed write says so, as with a quota.

**Test.** `TestADiskWithoutEndHasRoom`.
