# A second run of an interrupted merge doubled an item

Area: backups and archives. State: partly fixed.

**Found by** a model tester of [the rule for imports](../import-claims.md#the-rule). All three finds were regressions of that rule.

| How it showed | Cause | Since then |
|---|---|---|
| A realm's move into a live cluster now needs `--merge`. That was killed, a sword was sold, and the second run brought it back | A merge's commits had no IDs of their own | They have the same IDs as any import's, until a run has finished |
| After a rebuild that lost nothing, up to half of all copies under a new name were refused, for good | Each shard stamps the rebuild with its own time, and a partition's export has only its own shard's | An export also counts as later than the edge of its expiring IDs. So the refusals end after one `--id-window`, and the error says so |
| `forget-ids --all` in one partition, between two runs, let its batch in again once all of that batch's keys had gone | The claim lies in another partition | Open. Sparing those IDs would leave the partition's name behind after an erasure |

An export has no time of its own. One in every export would end the second find at once, but two exports of the same data would never be equal as text.

**Tests.** `TestASecondRunOfAnInterruptedMergeBringsNothingBack` and `TestAnOldLossBarsNoCopyOfANewExport`. The third find has none.
