# Below level 2, a replay that staged nothing resumed by its count

Area: upgrades. State: fixed.

**Found by** a model tester, from reading, after it had shown the same for a standby's staged rounds. A restore stops amid a round. The archive loses that round's entries, and the archiver writes them anew. The restore then goes on, exits with 0, and lacks keys. A standby's first round and a refilled shard take the same path.

**Cause.** The same records come in another order, and the shard skips as many as it had counted. The seal that shows this was left out below level 2, since the command of 0.6.0 takes it for a part of the entry's number.

**Fix.** No count is applied to the archive without a seal. A point amid a round that was not staged has one at any level; nodes only compare it. A staged round without a seal ends from its staging in every shard. Before, a shard that had not begun it counted in the archive's order, and could end it in the staged one. Any other count is refused.

The check between rounds looked at one entry only, and missed an earlier one that was written anew while a shard was down. It now goes back as far as any range had passed the time.

Applying the whole round again was the other option. It would add holds twice.

**Tests.** `TestARestoreAtLevel1AppliesNoCountToEntriesThatWereWrittenAnew`, `TestAnEntryThatWasWrittenAnewWhileAShardWasDownIsNotDoneWith`.

**Cost.** Such a round must be ended by a command of the release that began it, or in a new cluster. The servers can be of either.
