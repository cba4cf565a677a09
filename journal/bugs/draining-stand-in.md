# A repair stopped for good if its only stand-in was being drained

Area: failover and repair. State: fixed.

**Found by** the project's own records, as a known limit, and then shown on real processes.

**How it showed.** Of four nodes the spare one was drained, and a member died. The spare stood in and never filled its gap. The shard kept two full copies, and status said that the third would be rebuilt "after 0s".

**Cause.** Only a home node fills its gap, and a draining node was given no home.

**Fix.** After the grace period a draining stand-in becomes the home if no other node can, as a slow one did already. Its drain moves the shard on once there is a node for it.

**Cost.** A drained node may get a copy, which it then has to hand on.

**Test.** `TestADrainingStandInIsFilledIfNoOtherNodeCanBe`.
