# An exhausted node kept the space of a damaged copy

**Found by** a model that read [the fix for damaged copies](bug-damaged-copy-keeps-space.md).

**How it showed.** A node returned with a damaged copy of 80 MiB, of a shard that had been cleared since. Others had filled its disk, and its reserve was spent. With syncs of 100 ms it stayed `exhausted`, and the chain a member short. With fast syncs it recovered, since it asked for a copy before the service had heard of its disk.

**Cause.** A damaged copy makes way only after its node has joined and has been refused the space for a snapshot. The planner kept every exhausted node out.

**Fix.** An exhausted node with a damaged copy may join until its claim is refused. It could not erase the tables outside the chain, since only a joiner has compared its copy with the chain's history, and a copy with other writes must be kept.

**Cost.** Its chain refuses writes for as long as it is in. With slow syncs that was 0.3 s, and one write of 1,700. Where the copy still did not fit, the node then stayed out.

**Test.** `TestADamagedCopyMakesWayOnAnExhaustedDisk`.
