# Lost packets between two racks stopped shards

Area: failover and repair. State: fixed.

**Found by** the sweep for [a lossy rack](lossy-rack-keeps-leader.md).

**How it showed.** Eight nodes stood in two racks. With 25% of the packets between those lost, calls waited for 3 to 8 s, and with 35% for 22 s.

**Cause.** We had blamed the detector, which found neither rack slower than the other. The leader's log showed more. Such a loss cuts chains, and each went on with the side that had two of its three members. For half of them that was the rack that the leader hardly reached. Those chains could not open their epochs, and were sealed again and again.

**Fix.** Of two sides, the one whose heartbeats arrive better wins, even with one full member. And nodes that lose packets are slow if most of their rack's heartbeats keep coming late while the others' do not, so the status names them.

Each figure is the longest wait in a run of 40 s, on a crowded machine, with the leader beside most members.

| Build | 25% lost | 35% lost |
|---|---|---|
| Before | 4.8, 6.5, 2.9, 4.0, 4.1 | 22.2 |
| The far rack is slow, by its present loss | 2.5, 3.0, 4.9, 2.7 | Not run |
| The same by its late heartbeats, since a silence resets the gauge of loss | 2.3, 3.3 | 31.7, 9.6 |
| Only the choice of the side | 2.1, 1.3 | 0.7, 1.9 |
| Both | 4.0, 2.2 | 0.8, 0.8 |
| **Both, with the members' heartbeats compared among each other** | 1.9, 1.4 | 0.8, 0.8 |

So the choice of the side is the cure. Calling the rack slow gained no time that I could measure, also not at 10 and 18%, where no call waited for 2 s.

With the leader in the other rack at first, the last build waited for 0.8 to 4.6 s in four runs. The two before it waited for 17 and 8 s in one run of two each. In the first of those, a chain that had come to the far side was sealed. That needed [another fix](chain-moves-to-the-far-rack.md).

**Cost.** A chain may go on with one full copy where it could have had two. It then copies at once, as after the loss of that rack.

**Test.** `TestACutChainGoesOnWithTheSideThatTheLeaderHearsWell` and `TestOneOfTwoRacksThatLosesPacketsIsReplaced`.
