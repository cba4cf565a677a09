# The check did not run in a ceded shard, or on a full disk

Area: recovery. State: fixed.

**Found by** a model tester.

**How it showed.** After a harmless recovery, backups and exports failed for good in a ceded cluster. On full disks they failed until there was room, and so did resolves.

**Cause.** Those wait for the check, whose own calls were turned away like any other.

**Fix.** A ceded shard takes them, and so does a disk that is not yet `exhausted`.

**Cost.** The traces take room from a full disk's reserve.

**Test.** `TestNoPromotionAndNoFullDiskStopsACheck`.
