# A cut between two racks gave a few nodes most of the stand-ins

**Found by** `torture lasting-cuts` at 258,000 trades/s.

**Cause.** There were three. The first spare to pass its checks got every chain that waited. A link counted as two replicas of load, also on a node that had only two. And a node that the cut had taken out of one chain was distrusted in all others, which left little but the third rack.

**Fix.** A chain whose spare has a third more than its usual places waits up to 333 ms for a lighter one. Links are worth at most a third of a node's load. A node is not blamed for a cut that a member in its own rack has too.
With 48 shards on 12 nodes, the busiest in the third rack is in 18 chains, and was in 22. The first change alone made that rack even, but at 21.

**Test.** `TestACutBetweenRacksSpreadsItsStandIns`.
