# A standby at level 1 went on in a round whose entries were written anew

Area: upgrades. State: fixed with a limit.

**Found by** the model tester of the last fixes. Release 0.6.0 has it too. An earlier fix had closed it, and [keeping seals out of level 1](gaps-in-the-archives-proof.md) opened it again.

**How it showed.** The standby's command was killed amid a round, and the archive lost that round's entries. `promote` then exited with 0, with about 12,100 of 15,000 keys.

**Cause.** A round resumes by a count of records, and the new entries had them in another order. Only a seal shows that, and level 1 has none.

**Fix.** Without a seal, a begun round ends with the records that the standby has staged. The first version took that path in every round, since the command forgot the first shard's new point and had to try again.

**Left.** A shard that has staged nothing still resumes by its count: one that is filled again, a standby's first round, and a plain restore into level 1. None of those was run.

**Cost.** A cut of each shard after an interrupted round, at level 1.

**Test.** `TestAStandbyWithoutSealsEndsABegunRoundWithWhatItHasStaged`. Three earlier forms were wrong: one counted the next round's reads, one waited for a metric that any one shard moves, and one failed once in two, by reading because a shard had not begun the round. Nobody else has checked it.
