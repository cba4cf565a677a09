# The tests that changed after 0.8.0

A model reviewer, who had written none of these changes, went through every test and check of the simulator that differs from 9dbf2c86. A verdict is by reading, unless it says that something was run.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestAStandbyCanBeOpenedWithoutChangesThatAreLost` | The old cluster lives, and `--stop-short` replaces `--without-archive` | Stricter. A refused promotion must have closed nothing, and the last one must. The ticks are the same |
| `TestAnArchiveGoesOnAfterAShardWasEmptied` | It runs at two levels | Stricter. Level 3 has the old steps |
| `TestTheArchiverOfAClusterThatReturnsHasItCede` | The nodes start after the archiver's first failure | Stricter. It calls the archiver as a function, and `TestATakeBackSaysNothingOfALaterPromotion` still has the command |
| `TestAClientOrCommandThatNamesNoLevelIsRefused` | Now `TestWhatIsTooOldForTheClusterIsRefused` | Stricter. The old cases remain |
| `TestAnAppliedOutcomeThatComesWithItsKeysReplacesOnlyARefusal` | Its import has `--merge` | Right, with the product. `TestAnImportRefusesWhatWouldExistTwice` demands the refusal without it |
| `TestNamedIDsEndAndMoveWithTheirRealm` | The same | Stricter. It first demands the refusal |
| `PromoteOneShard`, a helper | Its replay is part of the closing | As strict. It follows the command's new order |
| `TestAStore` | A proxy's answer is tried on three calls, and also as 403 | Stricter |
| `TestAlertRules` | Three archives, and a standby's holds | Stricter. The page must still outlast a restart. Run: see below |
| `TestWatchingAClusterUnderLoad` | `archive` is an open label | Right. Its values are the archives' IDs |
| `TestASourceThatWentBackWithTheServiceStopsAtTheHaltAndNamesItsLoss` | It ends in `AndKeepsItsWrites` | Stricter. `reshard` must be refused until the discard |
| `TestAChoiceOfHistoryIsNotRenewedOnceANodeHasReturned` | Deleted with the client's rule | Replaced. `TestNodesThatChangeSidesDoNotChooseAHistory` has the same return of nodes, for both sides, at the service |
| `TestARebuildWaitsForStoppedNodesThatAResumedChainNeverHeard` | It names the history to keep | Right. The checks of what is kept are the same |
| `TestAnAcceptedLossNeverTurnsToTheHistoryThatWasGivenUp` | The same | Right |
| `TestOperatorCalls` | A new argument | As strict |
| `TestADiscardDoesNotCoverAFileThatIsMadeLater` | Its mark is gone | Stricter. The alarm must be that node's |
| `TestAWaitEndsAmongSlowNodesOnceEachShardHasBeenWhole` | It ends in `OnlyWhenAllShardsAreWhole` | Right. The case that ended at 30 s must not end |
| `TestAWaitExcusesNoNodeUnlessItIsToldTo` | It asks the command, and no gate | Stricter. See the last table |
| `TestWhatAWaitPutsUpWith` | Two more cases, and a slow node's shard has a risk | Stricter |
| `TestABurstInAnOfferDoesNotTurnChecksOff` | Now `TestNoDamageToAnOfferTurnsChecksOff` | Stricter about the promise: no real call may go on, after three lengths of damage and two cuts. It tries every third place, and no longer demands that the server stays silent, since the caller now decides |
| `TestAServerThatDeclinesChecksIsStillReached` | It ends in `IsNotCalled` | Right. The old demand was the bug |
| `TestOneTakeBackCoversARepeatedPromotion` | The old cluster must stay closed while its archiver is paused | Right. That it opened was the bug |
| `TestAFreezeOutlastsEveryFailure` | `freeze` must fail without the service | Right. The shards must be frozen all the same |
| `TestALargeEntryIsInMemoryOnceAsItArrives` | It does not run with the race detector | As strict. The plain run has the same bound, and passed 50 times of 50. The detector drops pooled buffers, which the product does not |
| `TestAnImportRefusesWhatWouldExistTwice`, itself new | Its marked case and its interrupted import are gone | Stricter. The first is a demand, and `TestAnImportStoresEachKeyOnceBesideTrades` has the second |
| Python's `test_a_copy_has_it_or_is_invalid`, itself new | An early copy is invalid when it is used, not when it is made | Right. No copy may draw an ID of its own |
| `TestJudge` | One row changed, and is back | The same as in 0.8.0 |
| `TestTheEndOfAnUndatedUseFreesNoGuestThatIsNewerThanItsHome` | Its mark is gone | Stricter, with the same steps |
| `TestAnUndatedNameIsFreeAfterItsEndInAShardThatHadAGap` | The same | Stricter |
| `TestErasingAUseFromLevel1LiftsNoTraceOfALaterOne` | The same | Stricter |
| `TestANameThatRelease07HasFreedStaysFreeAfterARestoreOrAnImport` | The import's mark is gone | Stricter |
| `branches.check`, a helper | It skips and dates parts as the job does | As strict |
| `TestAGuestsKeyThatIsPastItsDeadlineGoesWithItsPart` | Another key must stay | Stricter |
| `TestTurningTheFeedOnKeepsTheParts` | Early parts last for the feed's keep after a later record, not for two hours | Right. Two hours was the bug, and a new test demands their end |
| `TestALongIndexLosesItsOrphansAfterARestartAndItsOtherKeysExpire` | One item for each key, not two | Stricter. Its time limit is the same |
| `TestBytesLastUntilTheLastRelease` | New names | As strict |
| `TestAKilledClusterOfEachReleaseOpensWhole` and the other tests of old data | They also have 0.8.0, and want the highest level | Stricter |
| `TestTwoProgramsShareChainsAndSnapshots` | After the upgrade the older `thaw` must be refused | Right. Before it, that must still work |
| `TestTwoProgramsOlderOnesHoldAnUpgradeUpAndAreRefusedAfterIt` | The same for `freeze` | Right. A game's calls must still work |
| `TestTwoProgramsRestoreEachOthersBackups` | The older `restore` into a newer cluster must be refused | Right. The new one must then restore that backup |
| `TestGame`, `TestTables` and the contract's scripts | More cases | Stricter |
| Python's `BadInput` | The bad timeout is NaN, not 0 | Right. A new test says what 0 does |
| Python's proxy and fake node | They refuse HTTP/1.0, and answer in chunks | Stricter |
| TypeScript's "a mistake with TLS is named" | A second wording of OpenSSL | As strict. The outcome is the same |
| C#'s relay | It says that its IDs are names | Right. A new step of the scripts has a name that is a UUID |
| Fake servers in ten files | They agree to checksums | As strict. No assertion changed |
| The Kubernetes rehearsal | Real controllers in the place of a model | Stricter, with more steps. It no longer starts a member and a node late in a cold start |
| `.ci/run` | Every stage runs | Stricter. Any failed stage still fails the run, and two stages are new |

## The patient service

A cluster now replaces a node only after 10 s, unless its test calls `InjectsFaults`, or brings its own program or commands. **No test has lost a demand by that.**

- A test that kills, stops or pauses a process without the call fails.
- The tests that harm disks, send signals of their own or limit files all bring a program or commands, so they keep the detector.
- None of the remaining tests looks at epochs or at who was replaced. `TestAGatewayGoesRoundADeadLinkUntilItHeals` cuts only its own client's link.
- A cut that made a node look dead could have failed `TestCutIsOneInstant` by chance. The tests that back up under load and then kill a node still have the detector.

## The simulator

| Check | Change | Verdict |
|---|---|---|
| `mayTurnAway` | A call from exactly a minute ahead may be refused | **Was weaker than it had to be.** The product does so only beside an outcome, and now the check allows no more |
| `followGap` | A named update behind a gap may be unsure for a minute longer | Weaker, with the product. It is the bound that a resolve has |
| `checkLoss` | An undated update behind a gap may need a beginning | Weaker, with the product. It needs a gap and no outcome. It does not check the end after an hour, which `TestBehindAGapNoLateUndatedCallPaysASecondGuest` reaches |
| `observeRecord` | It accepts the alarm of a folder without memos | Weaker, and right. It needs that fault in the run and that alarm's own words |
| `keptUntil` | A name's least end goes by the members' clocks | Right. A fast head's own clock was the bug |
| `runCheck` and `adopt` | They skip and date parts as the job does, by a clock that may be wrong | Stricter |
| `runSerially` and `countedInParts` | They follow lifetimes in guests | Stricter. No such call was drawn before |
| `drawRequest` and `TestFixedSeeds` | Each property is drawn by itself, and all pairs must meet | Stricter. The seeds and the least counts are the same |
| `drawSettings` | Upgrades begin at level 2 or 3, and end at 4 | As strict |
| `forceRecoveries`, and `TestTheOperatorChoosesBetweenTwoRebuildsThatHeardNoNodeInCommon` | The operator names a node | Right |
| `settle` | The operator discards forfeited rows | Right. That is a new duty, and the deadline is the same |
| `TestTheSeedsOfOpenBugs` | Deleted | No loss, since its seeds draw other runs. Two of its bugs have tests in the store, and the third was the check of alarms |

## Testers' scripts that were mended

| Script | Change | Verdict |
|---|---|---|
| A check misses a history that was given up | `--keep` names a node of the history that stays | As strict |
| `accept-loss` opens the other history | The same | As strict. The original now passes by being refused, so only the copy's control shows that the right history opens |
| A silent node keeps its calls | It looks only at sockets to nodes | As strict. It pauses the same node |
| A wait passes a member with a hung disk | No restart gives the members something to write | Stricter |

## Fixes that had no test, or none that was seen to fail

Each was run with its fix undone.

| Fix | Test that fails |
|---|---|
| An export needs no hard links | **New:** `TestAnExportNeedsNoHardLinks` |
| `CATENA_S3_ROLE` | **New:** `TestAFlagsVariableIsSpeltLikeTheFlag`, for all flags |
| An import keeps its edge whatever the command's clock says | **New case** in `TestAWholeImportIntoALongerWindowRunsNoIDOfAPartitionWithoutKeys` |
| A copy refuses a second run of an ID | `TestAnImportRefusesWhatWouldExistTwice` |
| The alerts go by each archive, end with a release, and leave a standby's holds out | `TestAlertRules`, for each of the three |
| The nodes hear of an archive and of its release | **New:** `TestTheAlertsHearOfAnArchiveAndOfItsRelease` |

These open bugs had no marked test.

| Bug | Test |
|---|---|
| Behind a gap, an undated call pays a second guest after an hour | `TestBehindAGapNoLateUndatedCallPaysASecondGuest` |
| Behind a gap, a late resolve cancels an update that has paid | `TestBehindAGapNoLateResolveCancelsAnUpdateThatHasPaid` |
| An update with two fast clocks passes a long check | `TestNoUpdatePassesALongCheckForHavingHadTwoFastClocks` |
| A check misses a history that only absent nodes had | `TestARebuildThatGoesOnWithoutANodeHasTheWholeHistoryChecked`. It shows the cause in the planner, and no second payment |

A discard beside one full copy, and the stale reads of a range with two owners, still have none.

## Tests that could fail by chance

| Test | Cause | Fix |
|---|---|---|
| Any that waits for a turn, on a small machine | [Two deadlocks](bugs/tests-wait-for-their-own-turns.md) | No test waits for a turn that its parent holds |
| `TestAHeadTurnsOnTheFeedThatARecoveryHasLost` | It could read a report from before the feed was back | It asks the store after the first write, and then waits for the report |
| `TestACommandDoesNotGoByAMemberThatHasYetToReadItsLog` | Only the fifth answer was good, and it could be lost | All are good from then until the command has connected |
| Four tests of a restart beside a standby | They stopped the standby or the cluster at once, though its first word to that cluster may fail | They wait until the cluster knows. It must at once, unless the command has warned |

The new Go tests that existed by then passed twice on two cores beside ten busy loops. Python's and C#'s suites, and TypeScript's tests of outcomes, the feed and TLS, passed there once. `TestAKeptHistoryDoesNotYieldToNodesThatReturn` showed its bug in six such runs of six, and with its two nodes returning 3 s apart in either order.

## What earlier work had left weaker

| Test | Now |
|---|---|
| `TestAWaitExcusesNoNodeUnlessItIsToldTo` | **Restored,** with the product. No time ends a wait any more |
| `TestNobodyIsToBlameFor` | As strict as the product allows. The old case is there with `--slow-from` |
| The two tests that no longer demand a cancellation after a copy or an import | As strict about safety. Such a cancellation could be false |
| The simulator's `waitsOutTrace` | Not restored. 4,000 seeds pass without it, but the product still gives that answer on purpose, so a later seed would fail |
| Its `mayNotTell` and `beyondRebuild` | Not restored. Each needs an expired ID or lost data, after which the product promises no more |
| Its excuse after a cession | Not restored. It covers only calls over several partitions, and a guest may have been closed when it answered |
| Its 5 s of messages, and its rarer faults beside moves | Not restored |
| The planner's tests of cuts | Not restored. With the first bounds the product still fails three runs of three: it has 3 to 5 places, and checks 88 links |
| `promisecheck` after forced recoveries, and its memory with `--large` | Not restored here |
| `TestANodeGetsItsShareAndAnotherRetiresWithoutCostingACopy` | Not restored. Placement follows calls on purpose |
| The load of `cmd/catena`, `TestWatchingAClusterUnderLoad`, the scripts across changes of head, and the longer runs of `promises` | Not restored. Each would demand a speed |
| An import into the most shards | Not restored. The code that depended on their number is gone |
