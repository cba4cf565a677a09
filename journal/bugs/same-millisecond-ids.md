# Expiring IDs of one millisecond stalled a node

Area: request IDs. State: fixed.

**Found by** the model tester of transactions.

**How it showed.** A job that gave all its IDs one time fell from 150,000 commits a second to under 200 after the first flush, and calls to the node's other shards timed out.

**Cause.** A flush stored all IDs of a millisecond as one value, and each later ID read and walked all such values, on the node's shared workers.

**Fix.** A crowded millisecond is stored in up to 2^23 buckets, by a hash of the partition and the ID, and a search reads only its own. The bucket takes the top bytes of the key's sequence number, which were zero, so keys keep their length and old ones their meaning. A key of only a hash was rejected, since a collision would have replaced a record. Large values that are already stored are read as before until they expire.

**Test.** `TestIDsOfOneMillisecondAreFoundWithoutReadingThemAll`.
