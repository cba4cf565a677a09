# A backup dropped the time of the earliest call

Area: backups and archives. State: fixed.

**Found by** a model reviewer, and shown by a model tester.

**How it showed.** Once the mark of a forgotten ID had ended, an attempt that was too old applied again in a restored cluster.

**Cause.** Each path copied the shard's bounds by hand. A backup lacked this one, and a move the highest version that a restore had brought.

**Fix.** `Carried` has all five bounds and their `Join`. Moves, backups and the full backups of archives use it. In the rest of an archive each rise of the earliest call comes with a mark. A backup of 0.6.0 still has only its living marks.

**Test.** `TestEachPathKeepsWhatItIsSaidTo`, which also fails for a field of the meta with no stated fate, and `TestTheEarliestCallAndTheMarksGoWhereverAPartitionGoes`.

**Cost.** Two fields in the manifest, which 0.6.0 ignores, and from level 2 one in a move's messages. A head of 0.6.0 refuses the first step of a restore that has an earliest call.
