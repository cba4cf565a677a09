# An empty copy of a forgotten shard was left over

Area: recovery. State: fixed.

**What was wrong.** A node had made an added shard's folder, and logged nothing, when the service was lost. The rebuilt service ignored its report on a shard that it did not have. When that was added again elsewhere, the folder stayed until the node's next session.

**How it showed.** In one of some 400,000 seeds.

**The fix.** The leader keeps such reports. `TestAReportFromBeforeAShardIsAddedCounts` fails without that.

**A gap in the simulator,** from another seed. The only disk with an added shard was emptied, beyond the contract, and then the service was lost. The model still demanded the old entries of the shard that was added again. It now counts that as a lost history, if no disk has a copy but those that were declared destroyed.
