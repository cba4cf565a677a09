# A second refill left out a range that had moved twice

Area: backups and archives. State: fixed.

**Seen:** by a model tester. A range moved from shard 1 to 0, and on to 3. Shard 0 was lost and refilled. When shard 3 was lost later, its refill left the range without a shard, although the backup had it.

**Cause:** shard 0 had lost its word that the range went on. Its survey took up only words on ranges that it owned or had rows of. After the second loss the latest word was shard 1's, which named shard 0, and a refill cannot fill a shard that is open.

**Fix:** a survey also takes up the latest word on any range that another shard's table still sends here. So the chain of words is whole again.

**Test:** `TestAnEmptiedShardLearnsWhereItHadPassedARangeOn`.

**Cost:** one entry in the range table for each such range, as before the loss.
