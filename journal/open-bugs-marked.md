# Tests for bugs that were open without one

**Superseded in part.** [The known issues](../docs/decide/known-issues.md) list the bugs that are open now.

None of these is fixed. Each test is marked as a known bug.

| Bug | Test | What it shows |
|---|---|---|
| [A node that was off at its removal is counted](bugs/removed-node-counts.md) | `TestARebuildDoesNotCountANodeThatWasOffAtItsRemoval` | A rebuild that is refused for a missing node goes ahead once the removed one starts. The missing node has no copy, so no write is lost here |
| [A scarred log needs `accept-loss` after a rebuild](review-simulator-checks.md) | `TestAScarredLogNeedsNoOperatorAfterARebuild` | Only the head fails, and the hole lies among its uncommitted writes. The service is lost before the next epoch opens. With a sound log the shard recovers alone. The operator's word loses nothing |
| [Copies from before a first epoch share epochs](bugs/all-folders-rolled-back.md) | `TestCopiesFromBeforeTheFirstEpochOpenedShareNoEpoch` | Both copies take writes in epoch 2. The test does not go on to mix their folders |

## One that did not show

[A spare that is too small](bugs/repair-from-logs-exhausts-disk.md) was once seen to become a full member, stay `exhausted`, and have deletes refused. That did not repeat in seven runs with a shard of 80 MiB and disks of 105 to 112 MiB, two of them by the finder's script. In five the spare used up its reserve and ended outside the chain, which took writes. In two, at 112 MiB, it became a full member whose disk was only `full`. So it has no test of its own, and is not known to be fixed. `TestARepairFromTheLogsLeavesTheReserveAlone` checks the reserve, but neither the promotion nor deletes.
