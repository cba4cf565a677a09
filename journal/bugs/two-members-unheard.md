# Two members that lost the service and each other stopped their shard, and status said that it took writes

Area: failover and repair. State: fixed.

**Found by** the simulator's lasting cuts.

**How it showed.** With four nodes, a head and its middle lost the service and each other, and both still reached the tail. No write committed, and status called the shard available. Reading the code showed a case with one faulty node: the service does not hear it, and it does not hear its predecessor, which hears it well.

**Cause.** Only the end that hears nothing knows of a cut, and it told only the service. An earlier rule replaced any two members that had been out of reach for 5 s. That was a guess, so it could neither shorten the chain nor change the status.

**Fix.** A node that the service does not hear lists, in its echoes, the neighbours that have been silent for a second. Its other neighbours pass that on in their heartbeats, and the detector then counts the node as failed. The rule of 5 s is gone. The leader's pings tell a node that it is not heard, since it cannot notice a loss in that direction alone. Having all nodes list their cuts would have made heartbeats ten times as large while a rack fails.

With three nodes the shard still waits, since only one can be named in an epoch. Status now says so.

**Cost.** Such a node loses its place in all its chains, as any failed one does. The protocol has three new fields. The stop lasted 2.9 s and 1.3 s in the two cases, on real processes.

**Test.** `TestTwoMembersThatLoseTheServiceAndEachOther`, `TestStatusKnowsOfACutBetweenTwoMembersThatCannotBeReplaced`, `TestANeighbourPassesOnTheCutsOfANodeThatTheServiceDoesNotHear`, and the trial `unheard` of `lasting-cuts`. The simulator's lasting cuts now draw this shape.
