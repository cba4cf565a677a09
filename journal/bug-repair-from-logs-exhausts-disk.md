# A repair from the logs can exhaust a disk that is too small for it

**Not fixed.**

**Found by** the model that fixed the bugs of cuts, in a trial of [repairs onto a nearly full node](bug-joiner-without-space.md).

**How it showed.** A shard of 80 MiB was repaired onto a disk of 100 to 112 MiB, under 1 MiB overwrites. The node used up its reserve, with no other program at work. In three of four runs it then left the chain, and writes went on. In the fourth it stayed, and deletes were refused too.

**Cause.** A snapshot claims its space first, but a joiner that fills its gap from another's log claims none, since it does not know the gap's size. The planner had judged that the shard fits, before the node logged about 30 MiB as a stand-in.

**Tried.** The joiner stopped fetching once its disk was `full`. The reserve stayed whole and deletes went on, but it stayed in the chain for good, and all growing writes were refused, even on a disk of 170 MiB. That is worse, and was undone. A fix needs the gap's size in the source's answer, a claim for it, and a planner that takes a joiner out of the chain when that claim fails.

**Test.** `TestARepairFromTheLogsLeavesTheReserveAlone`, marked as a known bug.
