# The fences after a loss miss some calls, and bar others

Area: request IDs. State: fixed.

**Found by** a model tester of [the earlier fix](update-commits-again-after-loss.md), which brought the last two. The first three are closed by [the check that brings traces home](../traces-go-home.md), which replaced the time of the loss and these tests. The last is no bug: the guest has that commit's money.

| How it showed | Cause | Test |
|---|---|---|
| After the loss of its home, an update from a clock 30 s fast, or without `began_at_ms`, committed again with another guest. | `runsFrom` allows for no fast clock, and a commit does not ask `mayPrecede`. | `TestAnUpdateWithoutATrueBeginningCommitsOnceAfterALoss` |
| On a promoted standby, a resolve said `CANCELLED` although the guest was paid, and an update committed again. | The loss's record has no version, so the feed lacks it. | `TestAReplayTakesTheTimeOfALoss` |
| After a loss, a plain resolve of an ended name barred that name for good. | `checkBegan` lets the resolve record an outcome, which never ends. | `TestAPlainResolveBarsAnEndedNameOnlyBrieflyAfterALoss` |
| A guest was imported without its home, and a name's first use was `TOO_OLD`. | Exports have traces, and `checkTrace` takes one without an outcome for a loss. | `TestAnImportedTraceBarsNoFirstUseOfAName` |

A restore from archived changes replays as a standby does. The time is also left behind by `restore --partition --as`, and by an export whose home has no row. Traces are rows, so all of those carry them now.
