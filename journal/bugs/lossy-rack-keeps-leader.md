# A rack that lost packets kept the leader, and its places

Area: failover and repair. State: fixed.

**Found by** a model tester of the chains and the membership service.

**How it showed.** The leader's rack lost 30% of its packets, and calls waited for 23 to 56 s.

**Cause.** Raft's time-out grows with the gaps between messages, so the leader stayed. To it the sound racks were late. And no node counted as slow for a reading that its rack shared, so at 15 to 25% the rack kept returning to its chains, wherever the leader was.

**Fix.** A leader hands over once it has been without a quorum's answers for a quarter of the time in which it ran. Under 15% of loss it had them for about half of the time, and under 30% for about a third. A rack's excuse, that it may be far away by design, no longer covers lost packets.

I weighed having the members compare their contact first. The answers would have to cross the bad link, so the leader just tries. If the lead comes back with the same trouble, it stays for a minute.

**Cost.** A network that is bad for all members causes up to one election a minute for each. A rack that loses over 1% of its packets gets stand-ins, so its shards have a full copy less until it is well or the grace period ends.

**Test.** `TestALeaderThatKeepsLosingItsQuorumHandsOver`, `TestALeaderThatHasHandedOverInVainStays` and `TestARackThatLosesPacketsIsReplacedUntilItIsWell`.

**Sweep.** Real processes on one crowded machine, 360 writes a second, 20 to 25 s for each case, once with the leader in the faulty rack and once outside it. Waits are sampled once a second, so shorter ones can be missed.

| Fault | Nodes and racks | Longest wait |
|---|---|---|
| Down for 0.1 to 5 s, and up for 0.1 to 5 s | 3, 6 or 9 in 3; 16 in 4; 8 in 2 | 0.9 s |
| 2 to 16% lost | 9 in 3 | 1.0 s |
| 20 to 50% lost | 6 or 9 in 3; 16 in 4 | 3.1 s |
| 25% lost | 3 in 3, so with no spare node | 3.3 s |
| 25% lost | 8 in 2 | 8.2 s |

The cases with two racks ran only with the leader outside. The last one had [a cause of its own](loss-between-two-racks.md).
