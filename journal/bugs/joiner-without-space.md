# A repair onto a nearly full node stopped the shard

Area: disk space. State: fixed.

**Found by** a trial, on real processes, of the records' open question whether such a repair loops.

**How it showed.** A shard of 80 MiB lost a member, and the only spare had a disk of 100 MiB. Under 6 MiB/s of writes its log and its snapshot filled that. The shard then took no call, although two full members were well. No repair looped: disks of 100 to 230 MiB cost at most three epochs after the failover.

**Cause.** With no node to take its place, a stalled member was kept, since stalls end. One that waits for space which its own unfinished copy has taken does not.

**Fix.** A member without a full copy leaves, and none joins, while its disk is exhausted and the chain works without it. My first fix waited for the disk to stall too. In one run of four it never did, since the head had stopped sending.

**Cost.** The chain is one member short until that node has space or another is added.

**Test.** `TestAJoinerThatWaitsForSpaceDoesNotStopItsChain` and `TestAJoinerWithAnExhaustedDiskStaysOutUntilItHasSpace`.
