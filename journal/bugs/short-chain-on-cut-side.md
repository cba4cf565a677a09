# Writes were acknowledged only on the two nodes that were cut off

Area: failover and repair. State: fixed.

**Found by** the model tester of the chains.

**How it showed.** A head and its middle lost the three other nodes, but not the service. The planner evicted the third member, tried each spare in vain, and then ran the chain on the two alone. When those lost their disks, 0 of 50 acknowledged writes were left.

**Cause.** The planner looked at one link at a time, and only at the members, so the side with more members won. It could learn whether a spare was reachable only by stopping the chain.

**Fix.** Nodes check links on request, with the mesh's echoes. The planner lists a chain's sides, has spare nodes checked against each, and takes the side that can be filled up. If none with a full member can, it seals the shard and assembles it from the other copies. This replaces the rule that picked one end of a cut. Guessing from the cuts seen so far was rejected: every wrong guess stops a chain, and there are hundreds of pairs between two racks.

The simulator's lasting cuts found one more way to the short chain, in one of 50,000 seeds. The sound side first took a home node that reached its one member and no other, and so could not be filled up either. A draft that cuts leave short is now tried without each newcomer in turn.

**Cost.** A failover takes about 75 ms longer while a cut stands anywhere in the cluster, and up to 2 s longer if the larger side has to be ruled out. Probes and heartbeats have a new field each.

**Test.** `TestAChainGoesOnWithTheSideThatCanBeFilledUp`, `TestAChainWhoseFullMembersAreCutOffIsAssembledFromTheOtherCopies`, `TestAChainDoesWithoutANodeThatReachesOnlyItsAssembler`, the simulator's lasting cuts, and the scenario `lasting-cuts`.
