# A shard stopped because only the leader missed its survivors

Area: failover and repair. State: fixed.

**Found by** a model tester of the chains and the membership service.

**How it showed.** The leader's links to two members of a chain were cut, and the third was killed. The shard took no write for the 60 s of the test, with nine spare nodes.

**Cause.** The lead passed only to a member that heard a third more nodes.

**Fix.** Nodes give their names to every member. The leader asks the others about the nodes that it has lost and whose shards take no writes, and hands over to a member that hears one. The same case takes a write after 1.7 s.

Handing over to any member that hears more nodes would need no names. But it does nothing when each member misses another node, and would change the leader of a large cluster whenever nodes connect.

**Cost.** One election. The names are new fields, so the rule needs level 2.

**Test.** `TestALeaderThatMissesAShardsOnlySurvivorHandsOver`.

The test's first form added nodes just before the fault, and failed 2 times in 24. The lead passed each time, but a move that was under way led to a seal, which its stand-ins for nodes do not answer. It now founds the cluster with all nodes.
