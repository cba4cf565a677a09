# One node that its peers could not reach kept shards down

Area: failover and repair. State: fixed.

**Found by** the model tester of the chains.

**How it showed.** A node whose port dropped everything could still dial the service. Once it was the only full member, every joiner was found cut from it and replaced, for ever, while the former members held every write. Status blamed the sound nodes.

**Cause.** The last full member was never given up, a chain was sealed only without one, and a recovery chose its assembler without regard to links.

**Fix.** With [checks and sides](short-chain-on-cut-side.md) the reachable member stays. A full member or an assembler that nobody can join is passed over: the shard is sealed again, and the recovery does without its copy where the others provably have every committed entry. Each node is passed over once until an epoch opens, so the seals end. The same now happens when the only full members are stalled or stuck for 5 s and a former one is up. Status names the links that failed their checks.

After a power cut the shard still waits if only the unreachable node has the newest entries, since nothing shows that they did not commit.

**Test.** `TestAnAssemblerThatNobodyReachesIsPassedOver`, `TestAChainOfTwoKeepsTheMemberThatOthersReach`, `TestAChainWhoseOnlyFullMemberStallsForGoodGoesOnFromTheOtherCopies`.
