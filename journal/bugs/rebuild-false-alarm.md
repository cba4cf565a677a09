# After a rebuild, a sound folder of 72 epochs' age got an alarm

Area: recovery. State: fixed.

**Found by** a model tester.

**How it showed.** A node came back on a snapshot from before eight rolling restarts, a power cut and a rebuild. It had nothing that the shard lacked, and was kept out as too old to compare. The manual promised 128 epochs.

**Cause.** A rebuild finds a possible rift before each of the 128 epochs in a table, and the record kept 32.

**Fix.** It keeps 256. Every change of a shard repeats its rifts, at about 70 bytes each, so all but the newest 31 are stored as differences of about 15 bytes. They lie inside one vague rift, which is what release 0.5.0 sees.

Dropping the rifts between consecutive epochs would need no room. But [another history may have committed their entries](write-of-an-abandoned-recovery.md).

**Test.** `TestARebuildJudgesACopyOfAnyEpochInItsTable` fails without the fix.
