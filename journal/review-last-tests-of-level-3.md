# The last changed tests of level 3

A model reviewer checked tests that it had not written or changed. "Ran" means that it planted a fault and saw the test fail. One test was weaker and is restored, and so are the two about floods of a disk. Two more are weaker because the product has changed on purpose. None of this showed a bug in the product.

## Traces and imports

| Change | Verdict | By |
|---|---|---|
| `lift_test.go` loses its marks of known bugs | Stricter. The same steps must now hold. If the home sends its fence as an erasure again, both of those tests and at least three more of that file fail | Ran |
| `TestJudge`: a fence no longer covers a trace without an end | Changed with the product, and it now demands the refusal. Five new rows cover the end and the erasure | Ran |
| `TestJudge`: "a refusal after a use that is known" gives its trace an end | **Was weaker.** It fails if the stamp's fence is ignored. But no row had a refusal beside a trace without an end, so ignoring the erasure there passed. Two new rows cover that, and one fails | Ran |
| `sortedExport` leaves out a whole export's edge | As strict, since that line is new and each shard moves its edge by itself. Without the line, `TestAWholeImportIntoALongerWindowRunsNoIDOfAPartitionWithoutKeys` fails | Ran |
| `import_loss_test.go` isolates a home | Stricter. It fails if the step skips an added shard | Ran |
| The two tests of made-up names for each shard are deleted | Gone with their code. The marked one is now a demand of the test above. Nothing tries an import into the most shards | Read |
| The marked test of a late guest is deleted | Replaced by two demands. Without the announcement, the one with processes fails | Ran |
| The test of a copy's overtaken use is deleted | Gone with its code. `TestTheCopyOfAnOlderHomeLiftsNoTraceOfALaterUse` has the promise, and fails with the first fault above | Ran |
| The simulator's `expired` leaves out the answer for an undone commit | Stricter. That answer loses an excuse, and no other gains one | Read |

## Lifetimes and damage

| Change | Verdict | By |
|---|---|---|
| A replica's test of a lifetime's start replaces the store's | Stricter about the promise: the call's arrival is now stale too. It fails if the head does not read its clock for the entry. The old one also bounded the deadline from above, which two contract tests do | Ran |
| The tests of damage have a disk of 4 GiB | As strict. No harm, check or wait has changed, and they no longer depend on the machine's free space. A log that grows while a peer is away now stops at about half a gigabyte | Read |

## Slow racks and waits

| Change | Verdict | By |
|---|---|---|
| `TestNobodyIsToBlameFor` loses "a distant rack" | **Weaker, with the product.** By default a distant rack of four is now replaced, as the changelog says. One of three must still keep its places, for half a minute. Nothing tested the advice to raise `--slow-from`, so the old case is back with that option. It fails with the default | Ran |
| `TestAWaitExcusesNoNodeUnlessItIsToldTo` asks a new gate | **Narrower, with the product.** It covers only the first 30 s, since a wait among 50 nodes or more may then end beside slow ones. A new test has the exact second in four cases. It fails if a shard need never have been whole, if the 30 s are skipped, or if a long absence is forgotten | Ran |
| The other tests of `wait` and `verify` | As strict. They have one more case and new arguments | Read |

## Seven rows that nobody else had checked

These are in [changed-tests](changed-tests.md#promotion-ids-space-and-the-mixed-runs).

| Row | Verdict | By |
|---|---|---|
| Stalls are excused for 2 s | As the row says. The new test fails if a stall is claimed one nanosecond early. A refusal that bypasses the rule would still pass | Ran |
| The check of limits repeats its rounds | As it says. A failure in any round counts, and so does having no round without the excuse. The excuse for a call that took 2 s repeats nothing | Read |
| A deadline may be a minute late | As it says. The test fails if about one commit in 97 gets 50 s more | Ran |
| An ordinary client moves on after a failure | As it says. It fails if the client stops at a failure, and if it goes on after a refusal | Ran |
| `promisecheck --large` checks no memory | Still weaker | Read |
| The floods of a disk | Restored, as below | The tests pass |
| The simulator's `beyondRebuild` | As it says, and narrow. It needs a lost service, faults beyond the contract, and no folder with the settings. It excuses only settling | Read |

## What that file still called weaker

| Test | Now |
|---|---|
| A disk that stays slow after a flood got 5 s more | **Restored.** The product meets 3 s again, for syncs and reads, after the small flood and the large one. The test with the narrower demand is gone |
| A weak disk keeps its places in a small flood | **As wide as it was,** with reads, the second spell and the stall. It is still a known bug |
| A cut may leave nodes two places apart, and a repair may check 120 links | Not restored. With the first bounds the product fails in five runs of five: it has 3 to 5 places, and checks 88 links |
| `promisecheck --large` checks no memory | Not restored. It would add a limit on resident memory to runs that have never been held to one, so it could fail by chance |
| `promisecheck` forces its recoveries on a cluster of their own | Not restored. Its model demands that a plain resolve cancels, which depends on whether a check happens to have a gap |
| Even counts of replicas only without load | Not restored. Placement follows calls on purpose |
| The load of `cmd/catena` does not count shed calls, and `TestWatchingAClusterUnderLoad` has long time-outs | Not restored. Either would demand a speed |
| A simulated cluster may send messages for 5 s after its last probe | Not restored. Sound runs of large clusters need that time |
| `protocol_test` lets fields be added | By design |

The file's later sections restore its other weaker rows. Those in this last table were judged by reading, apart from the first three.

## What this reviewer changed itself

Another model reviewer has checked these, as the next section says. An import, or a copy from another cluster, now [takes a check for one with a gap](bounds-for-every-shard.md#a-wrong-guess).

| Test | Change |
|---|---|
| `TestAnArchiveTellsOfALossThatLeavesNoGapInIt` | After a copy, the resolve of an unused name must be `TOO_OLD`, where it had to be anything else. After a whole restore it must be a cancellation. The test also follows a check's time into a promoted standby, and fails without that |
| `TestAGuestThatComesAfterItsHomesCheckKeepsItsCommitFromBeingCancelled` | An imported cluster need no longer cancel before a guest has come. Five orders of arrival replace that case. All five fail without the fix, and two if a move drops the check's time |
| `TestOnlyAWholeImportTakesTheBoundsForAllPartitions` | It wants the check's time as a loss, and the earliest call |

## The second reviewer's verdicts

| Test | Verdict | By |
|---|---|---|
| `TestAnArchiveTellsOfALossThatLeavesNoGapInIt` | **Was weaker for a copy, and is restored.** Once every name is `TOO_OLD` there, the lost name's refusal no longer showed that its trace had come. It must now have the trace's own message. For a whole restore and the standby the test is stricter | Read |
| `TestAGuestThatComesAfterItsHomesCheckKeepsItsCommitFromBeingCancelled` | As strict about safety. The imported cluster's demand is the first of the five orders. It lost only the demand for a cancellation, with the product | Read |
| `TestOnlyAWholeImportTakesTheBoundsForAllPartitions` | **Was a little weaker, and is restored.** The check's time was the later one, so ignoring the loss passed. `TestOnlyAWholeExportGivesItsLossToEveryShard` would have caught that. It now has the other order too. The earliest call is a new demand | Read |
| The index's "pass records that do not fit" | Sound. It assumes no speed, and its two cases pass in either order. It covers both limits, the record's name in both errors, and the delete. It did not replace such a record, and now does. Nothing tries a record that is exactly at a limit | Read |

## The reworded guarantees

The reviewer compared the guarantees and the known issues, sentence by sentence, with their text before an editor put them in plain words. No promise is weaker or wider. All 11 exceptions, 12 things that are not guaranteed and 25 open bugs are there, and each test's mark has its bug. The exception for folders of 0.5.0 is on the page about upgrades. Damaged bytes now also name the Python and C# clients, which are new.

That page had gained a wrong exception, which is deleted. It said that at level 2 a late guest does not stop its home, but there every check counts as having a gap.
