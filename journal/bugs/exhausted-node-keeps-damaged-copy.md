# An exhausted node kept the space of a damaged copy

Area: disk space. State: fixed with a limit.

**Found by** a model that read [the fix for damaged copies](damaged-copy-keeps-space.md).

**How it showed.** A node returned with a damaged copy of 80 MiB, of a shard that had been cleared since. Others had filled its disk, and its reserve was spent. With syncs of 100 ms it stayed `exhausted`, and the chain a member short. With fast syncs it recovered, since it asked for a copy before the service had heard of its disk.

**Cause.** A damaged copy makes way only after its node has joined and has been refused the space for a snapshot. The planner keeps every exhausted node out.

**Tried.** An exhausted node with a damaged copy could join until its claim was refused. With one shard that worked, and cost its chain 0.3 s of refused writes.

The model tester of the fixes then tried 32 shards on disks of 128 MiB. The node stayed in chains for 5 and 10 s, and 318 writes were refused that had been taken before. In three of six runs nothing made way, since the reserve ran out at the mark of the damage. In the other three the node became a full member with a full disk, and those chains refused writes to the end. That is worse than the bug, so the change was undone.

**Fix.** What kept the node from erasing the tables outside the chain was that only a joiner had compared its copy with the chain's history. A node with a full disk now asks the full members for their epoch table from outside, which writes nothing and holds no chain up. If its last committed entry is on that table, and the service has no question about its copy, a database that is marked as damaged gives its tables up. Its log stays. The node then joins as any other, if it has the room. A mark that is there is no longer written again.

Both messages are of kinds that release 0.6.0 reads and ignores, so the node waits until a full member is upgraded.

**Left.** A database that only failed to be read keeps its space, since it may be sound at the next start.

**Test.** `TestADamagedCopyMakesWayOnAnExhaustedDisk`, `TestADamagedCopyMakesWayWithoutEverJoining` and `TestOnlyADamagedCopyOnTheChainsHistoryMakesWayFromOutside`.
