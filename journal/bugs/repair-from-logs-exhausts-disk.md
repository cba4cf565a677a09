# A repair from the logs exhausted a disk that was too small for it

Area: disk space. State: fixed.

**Found by** the model that fixed the bugs of cuts, in a trial of [repairs onto a nearly full node](joiner-without-space.md).

**How it showed.** A shard of 80 MiB was repaired onto a disk of 100 to 112 MiB, under 1 MiB overwrites. The node used up its reserve, with no other program at work. In three of four runs it then left the chain, and writes went on. In the fourth it stayed, and deletes were refused too.

**Cause.** A snapshot claims its space first, but a joiner that filled its gap from another's log never asked whether that fits. The planner had judged that the shard fits, before the node logged about 30 MiB as a stand-in.

**Tried.**

- The joiner stopped fetching once its disk was `full`. It then stayed in the chain for good, and all growing writes were refused, even on a disk of 170 MiB.
- Only a new copy was judged as a whole, and any other gap batch by batch. A node that returned with 5 MiB of a shard of 115 then filled its disk with a copy that could never be complete.
- The joiner stayed out only while no other member was full. In seed 601 it then took turns with a full stand-in. Only full members count now.

**Fix.** Each batch comes with the size of the source's database. A gap that does not fit counts as one that the log lacks, so the joiner turns to a snapshot, whose claim is granted or reported as refused. A refusal stands while the disk is full and the copy would not fit. The planner keeps such a joiner out of a chain that takes writes without it.

A trial on 170 MiB showed a second cause. A snapshot announced the size of its database, which was 65 MiB in the middle of a collection, and then sent more than the receiver had. It now announces the size of its own files.

On `tmpfs` of 100 to 190 MiB, with a new node or a returning one, the reserve stayed whole and every delete was taken. Where the copy did not fit, every write was taken too.

**Cost.** A new copy on a tight disk takes a snapshot although the logs have it. The chain of a joiner that has left has one member less. A repair that fits and leaves its disk full still has growing writes refused, as the manual says.

**Tests.** `TestARepairFromTheLogsLeavesTheReserveAlone`, `TestAGapComesFromTheLogsOnlyIfItFits`, `TestAFullJoinerWithNoRoomForItsCopyStaysOutUntilThatFits`, `TestARefusalStandsWhileTheDiskIsFullAndTheCopyWouldNotFit` and `TestASnapshotAnnouncesTheSizeOfItsOwnFiles`.
