# A forced recovery did not pass over an assembler that nobody reached

Area: recovery. State: fixed.

**Found by** reading, as a lead from [the fix for other recoveries](unreachable-last-member.md), and then shown in the simulator.

**How it showed.** After a rebuild, `recover --without` or `accept-loss`, the node with the fullest copy could reach the service and none of its peers. It was chosen again at each seal, and the shard stayed down although the other nodes had every acknowledged write between them.

**Cause.** The attempt without the nodes that were passed over was made only in a recovery that was not forced, and never for an accepted loss.

**Fix.** Every recovery first tries without them. A forced one may end lower for that only if no operator's word stands, and a member that has kept running shows that the rest never committed. The node keeps such entries under an alarm. If it alone has writes that may have been acknowledged, the shard still waits, and status names the cut.

**Test.** `TestARebuiltShardPassesOverAnAssemblerThatNobodyReaches` and `TestAForcedRecoveryPassesOverAnAssemblerThatNobodyReaches`.
