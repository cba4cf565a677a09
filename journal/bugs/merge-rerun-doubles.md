# A second run of an interrupted merge doubled an item

Area: backups and archives. State: fixed with a limit.

**Found by** a model tester of [the rule for imports](../import-claims.md#the-rule). All three finds were regressions of that rule.

| How it showed | Cause | Since then |
|---|---|---|
| A realm's move into a live cluster now needs `--merge`. That was killed, a sword was sold, and the second run brought it back | A merge's commits had no IDs of their own | They have the same IDs as any import's, until a run has finished |
| After a rebuild that lost nothing, up to half of all copies under a new name were refused, for good | Each shard stamps the rebuild with its own time, and a partition's export has only its own shard's | A copy no longer looks at losses. So one that a forced recovery has lost can be made again, as in 0.8.0 |
| `forget-ids --all` in one partition, between two runs, let its batch in again once all of that batch's keys had gone | The claim lies in another partition | Open. Sparing those IDs would leave the partition's name behind after an erasure |

**A second tester broke the first cures** (488975a4).

- They dated an export by the edge of its expiring IDs. That is no clock: it stands still in a quiet shard, whose copies stayed refused. So the rule went.
- A merge noted its end in the partition `-`, and so needed that shard. It now uses its own first partition.
- A second run that met a sold item advised `--merge`, and a third then doubled it. It now says that the import has finished.
- **Open:** a second run still brings an item back if the first had no `--merge`, if the file had been merged once before, or if its commit met a key that was there already.

**Tests.** `TestASecondRunOfAnInterruptedMergeBringsNothingBack`, `TestAnOldLossBarsNoCopy`, and the marked half of `TestAnImportDoesNotRefillALostPartition`. The other open cases have none.
