# Are the tests of level 3 as strict as those of 0.7.0?

A model that had written none of these changes checked them. It read what was removed from or changed in tests, checkers and `.ci` from release 0.7.0 up to the commit "Call what an ended ID leaves a remnant, and a copied ID's row a marker". For commits that only move or rename, a script compared each function's numbers, conditions and assertions, and the model read those that differed. It ran only the tests that it restored.

Seven were weaker, and are restored. None showed a bug in the product.

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `TestCutIsOneInstant`, `TestBrokenHoldFailsTheCut`, `TestKilledBackupLeavesNothingBehind` | All three. Their file was overwritten by another test before 0.7.0, which left `Pause` and `SlowCut` without callers | In `backup/control`. The first fails if each shard is cut as soon as it is paused. An epoch without a write now rightly gives a cut, so that case has a write. A backup keeps its cut in order to resume, so the third checks a plain cut, as `TestACutThatItsCommandLeavesIsDeleted` |
| The reads of `TestLargeHoldsOfAHomeThatIsDownLeaveRoomForOthers` | The case hung above level 1 | The fault was the harness's. Ten large reads take turns at the memory for votes. The harness waited for the parked ones, and meanwhile carried no letter for those that had the memory. With the letters carried, all end |
| The refill in which a home has no shard | Its scenario now ends whole, so nothing reached `rehome` | `TestARefillKeepsAPartWhoseHomeIsLeftWithoutAShard` undoes a move on one side. It also compares the guest's keys, and fails without `rehome` |
| `TestEachExportedPartitionHasTheTimeOfItsShardsLoss` | It went with `LossRow`, which came back without it | As it was |
| The outcomes that a copy names | The second copy, which must not name an ID with the same outcome | Back, and for an import too |
| The choice of a congestion control | Reno passed where CUBIC is allowed | Reno passes only where CUBIC is refused |
| `TestAnUnreadableLastValueIsATornEndOnlyOnceItIsRead` | That the log is not damaged while the block is bad | Back. The log no longer vouches then, so the entries are checked only once the block can be read |

## The others

| Change | Verdict |
|---|---|
| Exports are sorted or taken with `--no-ids` | New rule: exports have expiring IDs. Every kind of line that was compared still is, and one partition's order still is |
| The refills after a reshard, and the copy that a refill advises | New rule: moved ranges are filled. Two now demand the whole state, and the third keeps the refusal with a move that is half undone |
| `feed --off`, the low disk, `thaw --take-back`, `--split-commits`, paged reads, writes behind a proxy, a partition's own credit, the feed's oldest start | New rules, as strict. Most also check the new refusal |
| A promotion that is repeated after `retire`, and the slot without a name | New rules, and stricter: each now demands a refusal or a kept place |
| The planner's rivals, and rebuilds with stopped nodes | New rules: every stopped node is waited for, and a word lapses. The chosen history is still demanded in the end |
| `TestAHaltClosesAForkedChainBelowLevel2` | Level 1. Its control at level 2 is also in `TestAHaltClosesAResumedChainWhoseMapTheWitnessHasFromAPeer` |
| The planner's tests of copies from old releases | As strict. A folder of 0.4.0 now keeps its memo, as a real one does, and 0.2.0's has none, as before |
| The store's tests of losses, traces and imports | New rule: a check after a loss. A call that a guest has applied must still be `TOO_OLD`. Three expected failures now must pass |
| `TestAnImportedTraceBarsNoFirstUseOfAName` | It expected a failure, and the answer is unchanged. That answer is now [held to be right](refills-and-imports.md), and `TestAnExportHasTheTracesOfNamedIDs` demands it |
| `TestAPlainResolveCancelsANameThatHasEnded` | It expected a failure with a client that is no longer supported |
| Marks, and the model of an ID's life | New rule: one fence and one offer. As strict |
| The log's other tests of unreadable blocks | New rule: an unreadable block ends vouching, and is kept. They demand that, and the same entries or more |
| The simulator's operator | Stricter: it no longer accepts the loss of a shard that never opened |
| The simulator's excuses for `TOO_OLD` | Stricter: most need an offer, or a guest that has applied the call, or a gap in a check. The one for an old expiring ID with an outcome is gone. That for a call over an hour old follows the new fence, which a check's end raises too. After a loss, a name's recorded refusal may yield to a call that a guest has applied |
| The simulator's cessions | New. After any cession in a run, a call over several partitions may be told that one is closed, as in runs with restores. That is coarse, but excuses only a retryable answer. Its own shard's cession is checked exactly |
| Tests of old clients, parcels, levels in the planner, and rows above a shard's level | They only served levels 0 and 1. Those of upgrades now go from 2 to 3, and those of old data replay recorded logs |
| `TestScripts` and the test of whole pages, after a stall or a resend | They allow two documented answers, and only if the calls' times bear them out. The repeat must get the exact answer |
| `PatientService` for the contract tests | As strict. A failover was already an excuse, and now happens less |
| The manifest, the racks, the membership rig, the small entry, the long index, `TestBenchKestrel` | As strict. The same facts are demanded. Three wait longer for them |
| `-short` and the race detector | Nothing is dropped. The plain run has no `-short`, and every package that had the detector still has it. `TestTradeAllocatesNothing` never ran under it |

## Scripts that were mended

| Scripts | Verdict |
|---|---|
| Five without `--keep-values` | As strict as the originals, since the flag had no effect at level 2. For that reason neither form reaches the cause that they were written for |
| The low disk's way out | New rule: `feed --release`. The check of the restore is unchanged |
| Four with a proxy, which now finds a request in a checked record or declines the checks; one that names its level | As strict. Their faults and verdicts are unchanged. The two that decline do not test checked connections |

## A restore to a time

Two tests expected failures for orders that [are not guaranteed](../docs/guarantees.md#not-guaranteed). They now restore, and demand what is promised. Commits in turn come back as a prefix. Amid overlapping commits, a restore has all that were answered and none that were sent later. Both fail if a restore goes 400 ms too far. With wrong clocks the commits are 2 s apart, which assumes that each node has made one trip to the service in about a second.
