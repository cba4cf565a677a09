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

Two tests expected failures for orders that [are not guaranteed](../docs/decide/guarantees.md#not-guaranteed). They now restore, and demand what is promised. Commits in turn come back as a prefix. Amid overlapping commits, a restore has all that were answered and none that were sent later. Both fail if a restore goes 400 ms too far. With wrong clocks the commits are 2 s apart, which assumes that each node has made one trip to the service in about a second.

## Later changes

Another model, which had written none of them, checked the later changes up to the commit "Let no outcome that changed nothing lift a trace", and the tests that were restored above. It skipped the regrouping of `base`. It only read, and ran and changed no test.

Four are weaker and **not restored**. Three of them were changed after they had [failed on an overloaded machine](ci-time.md#tests-that-failed-at-a-load-of-500). None drops a check for a lost write or a wrong answer.

| Weaker | How | What would restore it |
|---|---|---|
| `probeLarge` | 48 writes, six at a time, had 30 s in all and now have up to 240 s. A line that stays stuck still fails. One that moves only when a timeout fires, say every 20 s, now passes. The cause of the failure was only inferred, so such a fault is not ruled out | The one limit, on a machine that is not overloaded |
| `TestTheCAIsReplacedWithoutARestart` | Its steps, its audit and its demand of no errors are the same. But a stall used to fill the client's queue at 4,000 calls a second, and so fail the test. Now 256 callers wait for up to 3 minutes, and the calls that fall due meanwhile are dropped as late, which is not counted. Asynchronous calls no longer meet a change of CA, though they still meet drains and restarts under TLS | Asynchronous calls, on such a machine |
| `TestAFullClusterSaysSoAndTakesANewNode` | Slightly. Writes alone must still end in refusals. But that all eight shards say so, and show no room, is now demanded only after 8 MiB more is taken. The new node's part is stricter | Demanding that status before the space is taken |
| The writes of `TestLargeHoldsOfAHomeThatIsDownLeaveRoomForOthers` | When the reads came back, both cases got up to a minute of the test's own clock to end. They had one second. Only the reads were said to need more. Every call must now be answered, which is stricter | One second for the writes |

| Others | Verdict |
|---|---|
| `promisecheck` goes on for want of an answer | As strict for every promise, and the faults go on too. The same kinds of answer are needed, but they may take 5 minutes longer to occur |
| The tests of drafts | The same limits and checks. All five now wait for spares, so they no longer meet by chance an entry that finds none |
| Two tests of stalled shards, in virtual time | The same checks. They use pipes in place of sockets, and only waiting counts against their limits |
| The sweep's stand-in, and `.ci/run` | As strict. No harm, stage or package is dropped, and the Python client's own script lints it |
| `TestARestartedServiceStepsAsideOnlyIfAMemberIsUnheard` | New rule: one member does not vouch for a restarted service. Its unheard case kills one member in place of two. A new test demands the wait with two, but does not check the step aside |
| A promotion that is repeated after `retire`, and the slot without a name | New rules, as said above |
| The replay that ends before a check, the log's entries that are set aside, and the wait for a witness | Stricter. An expected failure must now pass, the entries have drafts, and the wait must be named |
| The three restored tests of a cut | `TestCutIsOneInstant` is as it was. The others follow the new rules above. The unbroken hold may now be tried again, and the third closes a connection in place of killing a command |
| The other restored tests | As strict as the first table says |
| The two tests of a restore to a time | Stricter than expected failures that could also pass. With a pause of 5 ms between commits, a restore that is off by less than that may go unseen |

The four weaker ones have since been put back as they were.
