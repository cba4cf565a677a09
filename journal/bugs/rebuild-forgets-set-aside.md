# A rebuild ended the alarm for writes that were set aside

Area: recovery. State: fixed.

**Found by** a model tester.

**How it showed.** Two nodes had [set acknowledged writes aside](two-scars-stop-shard.md). After a rebuild of the service, status said that all was well. By the code, so it would after `destroyed` for a node that then came back.

**Cause.** Only the service's record spoke of the files.

**Fix.** A node registers with the names of its files, and the service raises the alarm for any that is not dismissed. `discard` records the node and the epoch, and dismisses the files up to that. So whatever the service forgets brings an alarm back, and never ends one. The node lists the folder each second, since a registration must not wait for a disk. That alone missed a file if the rebuild came within the second, as it did in a later run of the tester's script. So a file is also listed from the moment that its replica reports it.

Taking the files only at a rebuild would miss a node that was absent, on another volume or declared destroyed. Renaming a file at `discard` would need an order and its answer, for a node that may be down.

**Cost.** A file that was discarded and not deleted gets its alarm again after a rebuild, and after the upgrade from 0.5.0.

**Test.** `TestAFileOfWritesThatWereSetAsideHasAnAlarmUntilItIsDiscarded` and `TestARebuildKeepsTheAlarmForWritesThatWereSetAside` fail without the fix. The simulator checks that each file has its alarm when a run has settled.
