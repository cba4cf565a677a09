# Eight chosen bytes hid a part of a body from its fingerprint

Area: request IDs. State: fixed.

**Found by** the model tester of transactions.

**How it showed.** A commit stored a player's bytes and added to a counter. Another amount under the same ID came back as applied.

**Cause.** The fingerprint was XXH3, in which a word that equals a public constant zeroes a product with the next word.

**Fix.** A commit's fingerprint is 127 bits of a SHA-256. Eight bytes of one would not do, since a player who chooses both bodies needs only 2^32 tries. A bit tells the new form from the old, so a new record is never compared by the old hash, and old records still replay. Those keep their weakness, since their bodies are not stored. Each commit's ID takes 8 more bytes in memory, in the log and on disk, and the head hashes its body once: 125 ns for a small one against 11, and 0.8 ms for a MiB against 0.016. The node folder's format becomes 3, and the backup's 2.

The range digest was a sum of hashes, which chosen keys can bring to any value whatever the hash. A chained SHA-256 would have kept clients from joining adjacent guards, and a keyed one needs a replicated secret. It now holds the number of keys and the sum of their versions, which every change in one history alters, and 40 bits of hash for other ranges and histories. A guard from before the upgrade conflicts. The checksum of `verify` stays a sum of XXH3: nobody chooses how replicas differ.

**Test.** `TestChosenBytesHideNoPartOfABody`, `TestTheIDsOfEarlierReleasesTellBodiesApart` and `TestADigestShowsEveryChangeWithoutItsHash`.
