# Under heavy loss, a chain moved to the rack that the leader hardly reached

Area: failover and repair. State: open.

**Found by** the author of [the first fix for such a loss](loss-between-two-racks.md), once. I then saw it in four runs of five, with 35% lost and the leader at first in the rack with one member.

**How it showed.** Calls waited for 20 to 33 s, while a few shards were sealed again and again.

**Cause.** A trace of the epochs showed the same beginning each time. The side is chosen by late heartbeats, but the first cut was proven before any was late, or by a leader that was a moment old. The chain went to the far rack, where each further step had to cross the loss.

**Fix.** A chain that would leave all racks but one first waits for a second. By then the heartbeats have told the sides apart, and a leader on the wrong one has handed over. A link that flaps does not start that wait anew.

| Lost | Longest waits before, in s | After |
|---|---|---|
| 35% | 25.7, 3.6, 19.7, 32.9, 23.4 | 1.5 to 3.5 in eight runs |
| 25% | Not run | 2.6 to 4.2 in four |

**Cost.** With two racks and a leader that hears both, a clean cut between them stops chains for a second longer.

**Still open.** With the leader at first beside another member, one run of four waited for 17.7 s, and the others for under 3. I have no trace of that one. In the earlier traces, a chain on the far side worked until an epoch that it did not need stopped it. The marked `TestAChainGoesOnInARackThatTheLeaderHardlyHears` shows that.

**Test.** `TestAChainDoesNotMoveToOneRackBeforeTheHeartbeatsHaveToldWhich`. `TestAChainMovesToOneRackIfTheLinkToTheOtherFlaps` holds the other side.
