# A flapping rack passed for an overload

Area: failover and repair. State: fixed.

**Found by** a model tester of the chains and the membership service.

**How it showed.** One rack of three was cut off for 1 s and back for 0.5 s, again and again. It kept its places, and calls waited for 18 to 52 s.

**Cause.** Brief silences of more than f nodes count as an overload, and lengthen the time-outs. The rack had three nodes. Each flap renewed a time-out of 4 s, which no flap reached.

**Fix.** A rack's nodes share a switch, so they are one witness. The rack with the most delays counts as one node. That does not go for nodes without a rack, or a rack with over half of all nodes, which the others could not stand in for.

**Cost.** An overload of one rack alone gets that rack replaced.

**Test.** `TestAFlappingRackIsNoOverload`. `TestBriefSilencesInManyRacksAreAnOverload` holds the other side.

[Several racks, links between them and nodes without a rack](flaps-beyond-one-rack.md) needed more.
