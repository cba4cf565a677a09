# Are the changed tests as strict?

A model tester who had written none of them read the changes to tests and checkers from 70dad0d to e2fdae33.

| Change | Verdict |
|---|---|
| The simulator lets [a tail commit after a forced recovery](bugs/tail-commits-after-forced-recovery.md) | As strict. The excuse needs a forced recovery that the tail has not heard of, and the entry on each member's disk at that time. The tail must then keep the write, which is new. A planted commit before the epoch is open, and one before the sync, each fail seed 1 |
| It [repeats the report of an erase](bugs/model-forgets-erase-report.md) | Right: the real agent never forgets a report. No check changed |
| The real store in the place of a counter | Stricter. Each reply and read is compared with a model |
| The list of rare seeds is gone | Those seeds now draw other runs. That holds for 7771300, 7916105, 7057059 and 7960822 too. They fail before cfdb9766 and pass at 91795a2e, and each has a test of its own |
| `TestLargeCluster` draws no rebuild | Its seed drew none at 91795a2e either. No simulated rebuild has 120 nodes |
| `TestSilentAndDeadSeedsAreNotWaitedFor` lists a live majority | **Weaker.** One server among strangers' addresses is now rightly refused, but no command was run any more with most of its own nodes hung. `TestOneLiveServerVouchesForTheDead` now does that |
| `TestASeedThatDisagreesLateStillEndsTheClient` has two strangers | As strict. One alone gets no call now, which another test shows |
| `TestALoneSurvivorsHungPeersAreNotWaitedFor` waits for the client's own time-out | As strict. That ends before the questions to the hung nodes do |
| `tls_test` takes HTTP 403 for a failed handshake | Alone it is weaker, since it tries one path. The monitor's test tries ten, with both versions of HTTP |
| `forgeKey` writes into Pebble | As strict. The test passes only if `verify` finds the key |
| `crash_test`'s second checksum | As strict. It is compared with the history's, one entry later |
| The store's harness commits no entry past an uncommitted one | As strict. The store now refuses that order |
| `wire_test` refuses a scan in a commit, not a get | Right: gets are allowed now |
| `protocol_test` lets fields be added | Weaker by design, since two releases run together. `scripts/upgrade.sh` checks them against the real older program |
| A rebuild takes any `--shards` that the keys fit | Changed with the product. Counts that do not fit are still refused |
| Tests of servers and commands of 0.4.0 and earlier | They now demand a refusal, or went with the code |
| The rest | Renames, new arguments or more cases |

That tester made two changes too. `TestADiscardWaitsForAFreshWordFromAFullCopy` gives its order 4 ms after the power cut and not 50, because the leader may miss a heartbeat by then. It still fails if the leader needs no fresh word. And a run settles only if no machine with an older program was added during its last probe. The lasting cuts had counted such a machine as one to repair a chain with.

## A second look

Another model tester, who had written none of them, judged those two changes and the later ones.

| Change | Verdict |
|---|---|
| The discard is ordered after 4 ms | As strict. With the need for a fresh word taken out of `confirmDiscards`, both cases fail with "the only copy that is up was erased" |
| A run settles only if the programs are still current after the probe | Stricter. It adds a condition, and keeps the deadline |
| A run with moves does not settle at all after a loss that nothing noticed | Weaker for those runs only: shards may then share a range, as [the manual](../internal/storage/move/README.md#after-a-forced-recovery) says. No other run sets that flag |
| A deadline may be a minute late in the contract test, and 90 s in `promisecheck` | **Weaker.** One late message does loosen a head's bound, but heads that added 50 s to every lifetime would have passed both. `TestALifetimeIsNoLongerThanAsked` now waits for a deadline within 50 ms, and `promisecheck` needs some lifetimes that are no longer than asked |
| The store's model gives a named refusal a version | As strict. Without the version in the store, `TestAgainstModel` fails at once |
| The simulator lets a named refusal take one | It allows the version and does not demand it: 20 seeds pass without. The store's model does |
| `promisecheck` allows `DISK_FULL` for a read over several partitions | Narrow: only with a guest, and only from an exhausted disk. The guarantee was weakened with it, since such a read logs holds |
| `market_test.go` replaces `escrow_test.go` | Stricter. A restore must conserve gold with no recovery by the client, and no receipt may lack its trade |

## The feed's two tests

A third model tester, who had written neither, judged these. Each was first committed in its present form, so the verdicts compare it with the promise.

| Change | Verdict |
|---|---|
| `TestTheChangeFeedGivesWayToWrites` repeats a save that is refused | **Weaker** than "history yields first", and the docs now allow a full disk for a moment. It shows only that writes come back. It repeats after any error, not only `DISK_FULL`, and does not count refusals. Its last check also passes on an empty feed or `ErrTooOld`. Judged by reading, and left as it is |
| The simulator's consumer accepts a large value without its bytes | **Was weaker.** With `fill` changed to omit every large value, 60 seeds passed. It now fails if the serving copy still has that value, and seed 12 finds that change. Seeds 0 to 2,499 pass |

## A fourth look

A fourth model tester, who had written none of these, planted a bug for each where that was possible.

| Change | Verdict |
|---|---|
| `TestALoneStrangerGetsNoCall` keeps its dead nodes' ports | As strict. It fails if a lone answer is believed |
| `TestChainsThatAreOnlySlowGetNoFurtherLargeWrites` waits until the head has its write | As strict. It fails if a slow chain passes its overdraft on |
| `TestNeighbourThatReturnsAfterSilenceGetsANewStream` waits for the peer's stream | As strict. It hangs without the new dial |
| `TestAnUnavailableShardKeepsNoOtherFrozen` waits until the service knows of the freeze | As strict. It fails if one shard's failure ends the round |
| The simulator's tighter check of the feed | Stricter. With every large value omitted, 10 of 47 seeds fail |
| The upper bounds on a lifetime | The contract test fails if heads add one second. `promisecheck` was only read: it needs a lifetime that is no longer than asked. Both would pass a head that adds up to a minute only now and then, since a late message rightly does that |
| `steps.go` stops a frozen cluster's node at an abort | Right, by reading. No commit is decided there, and a node must still stop. The test in CI never freezes |
| The backup tests run at both levels | As strict at level 0, by reading. At level 1 they demand that no second cut is taken |
| `TestWhatCannotFindARangeSaysSoAndNothingWrong` waits for the map | As strict, by reading. It repeats only after "upgrade the client", and still demands the replay |
| `TestTheChangeFeedGivesWayToWrites` | **Was weaker.** It now repeats only after `DISK_FULL`, and the feed must end with the last save, which fails if values are omitted. `TestTheChangeFeedGivesWayBeforeAnyWriteIsRefused` allows no refusal, and fails if the feed yields only on a full disk |

## Promotion and the clock

Another model tester, who had written none of these, planted 13 bugs. Three went unnoticed at first, and none does now.

| Change | Verdict |
|---|---|
| `TestAStandbyCanBeOpenedWithoutChangesThatAreLost` wants `promote` to refuse, and `--without-archive` to open | Stricter. As an expected failure it asked only for exit code 0. It fails if `promote` hides the loss, stops short of the last sound change, or leaves the cluster closed |
| `TestTheLagIsNeverLessThanTheTruthHoweverLongMessagesTake` made its own echoes | **Was weaker.** It found three wrong bounds, but passed a node that never asks again, or puts a wrong time in its question. The node now asks in the test too. The step in which a calm node does not ask is rightly gone, since it now asks after each ping |
| The store's replay test has phases in the place of times | As strict: the case of two decided times has no counterpart. It found four of five bugs. Neither form sent a record of the middle phase in the last one. It does now, as `TestAStandbysPhaseOnlyRisesAndShutsOutEarlierOnes` |

## The tests that failed now and then

Another model tester, who had written none of these, judged them. A verdict is by reading unless it names a planted bug.

| Change | Verdict |
|---|---|
| `TestNodesUseAStoreThemselvesThroughEveryInterruption` demands reads only of the heads in question | Stricter. Every piece must now be in some node's log. The killed node must still be replaced, though later |
| `TestBench` lengthens each run until it has 200 answers | As strict. A failed call or audit in any of the runs fails it |
| The backup tests wait for a count as long as it grows | As strict about results, and a standstill still fails. They no longer demand a speed |
| The budget tests repeat a JSON write that [gave way](../internal/node/README.md#the-ledger) | As strict about memory, and the repeat has the same ID. Alone they would pass a gateway that gives way with no cause. With that planted, the gateway's `DoesNotGiveWay` tests fail |
| Traders in the backup tests repeat a commit that is in doubt | As strict. The sums must still be exact, and a trader now drops no payment |
| `TestWatchingAClusterUnderLoad` has long time-outs | As strict about what is shown. It no longer notices a sound node that is replaced under the defaults |
| The sweep and `recover_test.go` have long time-outs until the power cut | As strict. What they judge runs on the defaults |
| Every test of the mesh begins with both streams open | As strict. If a neighbour that was never heard is never cut, `TestANeighbourPassesOnTheCutsOfANodeThatTheServiceDoesNotHear` hangs |
| `TestLargeWritesWaitForMemoryAndSmallOnesPass` waits for its first write, and a start is no small write | As strict. Each fixes one side of a race, and `ahead_test.go` forces the other |
| The slow seeds' delay counts from the stranger's answer | Stricter. The stranger is now first more surely |
| The feed's two tests of a small disk | Together stricter than the one before. One allows no refusal and demands every record. The other repeats only after `DISK_FULL` |
| Simulated runs with moves ended at an unnoticed loss, and relaxed versions and expiring IDs | Those excuses are gone since 4130fcc4. Only a move's own versions, which no caller sees, may be out of order |
| Those runs have rarer faults | **Weaker** in two of three such runs, by a factor of 2 or 5. No check is relaxed |
| The simulated service is not lost before each shard has committed | **Weaker.** No run loses it while an added shard has yet to open |
| `TestRestoresHaveTheStateOfTheirTime` is gone | **Weaker.** Only a run of `promisecheck` by hand now judges restores from outside |

## Overdue keys and the neighbour

Another model tester, who had written none of these, planted five bugs, and ran 150 seeds and the store's tests of expiry on each.

| Change | Verdict |
|---|---|
| The simulator accepts `HELD` for a read that covers a due key | As strict. Seed 3 fails if members send reads of live keys on, or if keys count as overdue half a second before their deadline. It never demanded that a scan leave overdue keys out; five tests of the store do |
| The store tests' `keys()` skips the overdue rule | As strict, and needed, or its scan would hide what the sweep has missed. A sweep that does not rewind still fails |
| `TestACertificateKeepsToItsPartitionsAmidCrashes` has longer time-outs before its faults | As strict, by reading, since it demands the same denials. But it still drew its steps at random against one clock. Each need now has its own step and ten tries |

One planted bug passed: a frozen member that sends reads of due keys to the head. By reading, the head gives the same answer.

## The simulator's last changes

Another model tester, who had written none of these, judged them. Planted bugs ran on seeds with the feature in question always on.

| Change | Verdict |
|---|---|
| A read over several partitions may fit any state since its arrival, after an exhausted disk | **Was weaker.** The check went back one partition at a time, so half a commit counted as a state. It also dated arrivals by counts of different processes. It now goes back by whole commits, to the state at the arrival. 400 seeds of full disks pass, and use the excuse 45 times. If the home ignores its second round of votes, 4 of 101 fail |
| The last probe also calls added shards | Stricter, by reading. One that owns a partition must now answer, and nothing is demanded less |
| `HELD` for a long read is judged by the shard's time at the answer | Wider by the length of the read, and right, since the key is due by then. With members 600 ms early, 3 of 5 seeds fail. With 100 ms, 400 pass: a scan still sends only keys on that are due, and no get found it |
| A commit is followed before the expiry of what it wrote past a deadline | As strict. Each expiry is still held to the true time. With such keys expired 100 ms early, 5 of 6 seeds fail |

## The last changes

Another model tester, who had written none of these, judged them. Every verdict is by reading.

| Change | Verdict |
|---|---|
| `TestAPartitionGoesBackWholeWhileOthersServe` repeats commits that are in doubt (c4b9a5cc) | As strict. Both must still end as retryable, and the home's count is now checked. It passed its one run |
| "A step was skipped" counts from an added shard's origin (314b7075) | As strict. Only the step from epoch 0 differs, and it still has one right value |
| A simulated read on an exhausted disk fits a whole state (64ceeb28) | Stricter. Half a commit no longer fits. Its unit test passed |
| `TestAnOperatorFindsTheCommitsThatALossHasSplit` wants exit code 9 for a time before the feed, and waits for the old copy | As strict about split commits. **Weaker** in one case: exit code 0 is now tested only with the feed off |
| The neighbour's ten tries (2cede20c) | As strict. The run has the same needs, and a wrong answer in any try fails it |

## The weaker tests, once more

Another model tester, who had written none of these, judged them. The verdicts are by reading, unless they say more.

| Change | Verdict |
|---|---|
| `checkRestored` moves on to any write whose ID the restore recalls (0f09fb30) | **Was weaker.** A slow write that was sent before the time excused all that preceded it, also writes that were sent after the time. Receipts had had that hole from the start. The search now stops at the first write that is too late. A planted history passed before, and fails now |
| `TestRestoresHaveTheStateOfTheirTime` is back | It has every check and need of `--restores`, and waits for conditions. Its source has no episode of faults, so only a run by hand judges restores amid those |
| `TestTheFeedVouchesForTheCommitsSinceItBegan` | It closes the gap: exit code 0 is tested with the feed on. It waits for a condition |
| Simulated moves have all faults, and the service may be lost before an added shard opens (30a24cfd) | Stricter, and both gaps are closed. The operator's word goes only to a shard that in truth never opened, so it can hide no loss. It could hide a needless wait of such a shard |
| Simulated reads get keys with deadlines | Stricter. Scans are a third of the queries, where they were two fifths |
| `TestAConsumerSeesOnlyWhatItsCertificateAllows` asks for parts, since the raw feed over HTTP is gone | As strict about roles. Refusals and the time of idle shards are left to the tests of restores, which need both |
| The last restore of `--restores` asks for no time after the switch-over (e98e85a5) | As strict. The archive has ended by then, and the standby's check covers its end |
| The simulator's copies refuse data above the receiver's level (c9dc8a0c) | It mirrors the server's new rule, and relaxes no check |
| A script of moves loses only chain messages (f5552d09) | As strict. A session with the service is a stream, which loses nothing |
| Beyond the contract, a shard that is added again counts as a lost history (5bf8d37a) | A new excuse, and a right one: it holds only beyond f, and fails if a disk that was not declared destroyed has a copy |

## Second promotions, room for moves and dated calls

Another model tester, who had written none of these, judged them.

| Change | Verdict |
|---|---|
| A second `promote` succeeds (e78772ec) | Changed with the product, and stricter: a later write must now survive it. It fails if `promote` does not see that the standby is open |
| `TestHoldsAndDecisionsOutlastARestartAndACopy` and `promisedFor` carry another round (6cb53dde) | As strict, with the same exact counts, and an expected failure is now a demand. One or the other fails if the home never asks for room, asks without raising it, or the guest sets none aside |
| The simulator's `gift/0` is large | Stricter, but not by much. 500 seeds take the second round 24 times. They all pass a home that asks for ever, which only the store's test finds |
| Calls with named IDs have dates (e9902909) | Stricter. The test of edits dates its calls past the forgetting, and demands the same verdicts. Late attempts have their own test, which fails if forgetting leaves no call behind. The older one fails if an ended ID turns none away |
| `slow` counts repairs, not epochs, while all nodes suffer alike (19fc0705) | **Weaker,** by reading, but as strict about false blame: an epoch in which a node leaves or joins still counts. Any number of new orders is excused, so the target no longer notices placement that swaps heads back and forth |

## Floods of a disk (46813b43)

Another model tester, who had written none of these, judged them.

| Change | Verdict |
|---|---|
| A disk's flood is 160 MiB/s instead of 40 | **Weaker about false blame,** with the product: the old test fails now. A weak disk at 40 MiB/s [is replaced on purpose](floods.md#what-remains), and the old demand could hardly hold beside that of the marked test. It fails if the excuse is a quarter as long. Links are tested as before |
| A disk that stays slow after a flood gets 5 s more | **Weaker:** 8 s instead of 3, after a flood four times as large. The product misses 3 s and meets 6. It fails if writes are remembered for four times as long. Links, silence and a lost disk still get 3 s |
| `TestADiskThatFailsAsTheLoadRisesIsReplaced` replaces the marked test | Stricter: a demand, with 1 s instead of 60 and waits of 20 ms instead of 60, for reads too, and with the cause named. It fails if the excuse is four times as long, or begins at 20 MiB/s |

The three weaker demands are back. `slow` reports all epochs again, beside the repairs. The two about floods are tests that are marked as expected to fail, for syncs.

Another model tester compared them with the tests before 46813b43 and 19fc0705, by reading.

| Demand | Verdict |
|---|---|
| `slow` reports all epochs | As strict, with the same count and name. It is a target, as it was, and fails no run |
| A weak disk keeps its places in a small flood | The same load and waits, but **narrower:** it lacks reads, the second slow spell and the stall of 600 ms. As a marked test it demands nothing of the product yet |
| A disk that stays slow gets 3 s | The same 3 s, but **narrower:** it lacks reads, and follows only the flood of 160 MiB/s. It is marked too |
| The TypeScript relay wrapped a run's own counters to 64 bits (b1755d8e) | **Was looser,** and is mended. Such a number now goes as text, which fits no counter. It passes only where the model refuses the run's commit |

## Lists of undone trades, passed credits and forgotten shards

Another model tester, who had written none of these, judged them.

| Change | Verdict |
|---|---|
| The promise checker gives `restore --partition` the flag `--relist` (2bf5234a) | **Was weaker:** it no longer judged the list that an operator gets. Only a repeat of a failed command has the flag now |
| The tests of Raft tell a deaf member from a stopped one (954b4922) | As strict, by reading. Only the kind of error differs, as it does on a real network |
| A cut between racks spreads its stand-ins (4f289fee) | Stricter. The marked case is a demand with the same bound, beside five more |
| The simulator sends calls at held credits (2dd1d515) | Stricter, by reading. No check is relaxed |
| A shard that a rebuild has not heard of is no owner (ae6faa58) | **Was weaker.** The excuse rested on the service's own count, so it also covered a rebuild that ignores what a node tells it. With that bug planted, seed 3150021 failed only on its versions. A rebuild must now count as many shards as any node has reported |
| One of those cuts may leave nodes two places apart instead of one (769adc2c) | **Weaker** than its first form, which was new. The case that had been marked keeps its bound |
| A rack's repair beside one cut may check 120 links instead of 30 (769adc2c) | **Weaker** than its first form, which was new and which the product misses. It still tells them apart: 88 links are checked, and 1,694 with the old rule |
| A simulated cluster with a frozen shard is not at rest (7e923dbe) | Stricter, by reading. It must thaw, and then meet the same demands |
| A shard whose flush finds no space gives a snapshot (1290ba32) | Stricter, by reading. The marked case is a demand, and damage is also planted in copies of the new kind |
| The promise checker runs its side work through one function (4740ef83) | As strict, by reading. Every error is still returned |
| `TestSnapshotSpreadsNoDamage` has 20 more tries, on a full disk (1290ba32) | Stricter, by reading. Each try has the same demands. But nothing demands that one of the new tries finds harm |
| Full cores excuse nothing (ba17209e) | Changed with the product, whose excuse was new. Two cases that it would have excused must now be replaced in 350 ms |
| A simulated cluster may fall silent after its last probe (fcec3a81) | **Slightly weaker,** by reading. Messages may now follow a write for 5 s, also with no feed. Endless ones still fail, since 5 s of silence must follow |
| A trade in the schema is compared with an undated one (f5ad75ae) | As strict. Every field must still be equal |

## The simulated log, and the removals of rules

Another model tester, who had written none of these, judged them.

| Change | Verdict |
|---|---|
| A simulated copy with lost entries stays damaged through a disowning (bbb2145b) | Stricter, by reading. The replica must now report that damage, and may serve no read. Such a copy also counts as a loss for longer, which is right, since its log has the hole |
| Four removals follow their rules to new code (473c6cef, 5ddf30e1) | As strict. Seed 20 notices `ranges-are-held`, seed 253 `expiry-waits`, and the store's scripts `prepare-waits-in-line` and `stuck-call-is-passed`. All 68 patterns match exactly once |
| Eight removals are new (643a3c28, 2dd1d515) | Stricter, by reading. None was dropped |
| Simulated folders store the number of shards (22738781) | Changed with the product. No check is relaxed |
| Runs with moves share their settings (f09051b3) | As strict, by reading. Every value is the same |
| `TestShardsLeaveDisksThatAnotherProgramKeepsFull` | New, and replaces nothing in its package |

The excuse of fcec3a81 is too narrow for its purpose. At 506c725d, with `--nodes 140 --shards 100`, seeds 7100001 and 7100012 of the 30 from 7100000 end with "a member is behind".
In their last seconds that reason alternates with "idle chains send messages", and names another shard each time. Only the latter is excused at the deadline. Given the same 10 s without probes, both runs are silent and at rest. The check is unchanged, so **both still fail.**

## The fixes after 0.6.0

A model reviewer, who had written none of these, judged them. The verdicts are by reading, unless they say more.

| Change | Verdict |
|---|---|
| `TestAFollowerThatFallsBehindTakesNoMoreThanItHasRoomFor` ticks the head | As strict. A real node does, and the bound is checked before the first tick |
| The simulator's end also waits out "a member is behind" (8098bc98) | Wider by 10 s in that case, and right. Silence must follow, and `atRest` checks every member again |
| A run whose node has shown a newer table is no survivor (8098bc98) | **Weaker.** The excuse is right for a clone, but it rests on the service's own record, so a wrong sighting would excuse itself. Not mended |
| A forced recovery's try is given up if it would roll back every copy | As strict. Three such tries fail the run |
| An undone expiring ID is `TOO_OLD`, and an undone name is sent until it passes its fence | Changed with the product. The name must still apply once, and two more histories are planted |
| `--split-commits`, `--no-ids`, `Browse`, prefixes with separators, a freeze or kill before `promote` | As strict. Each asks for the earlier behaviour |
| Orders to erase name a member that answers. A range is offered before it is assigned | As strict, with the same demands |
| `lock_test.go` replaces `rewrite_test.go` | As strict: early, repeated and overtaken steps, and a closed partition after a restart |
| The tests of saves that are sent ahead are gone | Gone with their code. Tables of that kind are read from a stored one of 0.6.0 |
| The model checks the size of gets after the last operation | Changed with the product. Each commit still has one right outcome |
| A `Txn` keeps its beginning after a conflict. Resolves are dated. The feed's values go by size, and turning it on keeps parts | Changed with the product, with demands as exact |
| `TestNoAttemptOfACallAppliesAfterItsIDHasEnded` | **Was weaker:** an attempt that ran after all clocks had gone back passed. It must be `TOO_OLD` again |
| `TestRestoresHaveTheStateOfTheirTime` | It has its first options again, with crashes. That [showed an error of the checker](bugs/note-tears-the-checkers-list.md) |

Faults were planted for the new tests that nobody had seen fail.

| Planted fault | Result |
|---|---|
| A backup drops the earliest call. Level 1 loads marks. An ID that came back lets a repeat begin again. An ID outlives its keep. `txn --id` refuses a keep. A consumer ignores holds. A cursor passes unsorted records | Each fails its test |
| A replay for a fast clock leaves no mark | `TestNoAttemptOutlivesItsID` passed. The new `TestAReplayedCallWhoseClockIsPastTheEndNeverApplies` fails |
| A `Txn` forgets its beginning or its answer. A call of an hour ago begins again | Their two tests passed, since the fake cluster has level 0, to which a call's beginning goes only with a keep |
| A head answers polls unconfirmed | `TestAHeadThatIsCutOffDoesNotTellTheArchiverThatItHasAll` passed, since such a head cannot commit a later time either. It now also demands that the head refuses, and fails |
| The gateway reserves nothing for a large answer of the feed | **`TestExtremeTransactionsAndStarts` passes** |

## Promotion, IDs, space and the mixed runs

A model reviewer, who had written none of these, judged the changes since 35078d48 and a few earlier ones.

| Change | Verdict | By |
|---|---|---|
| Marks of known bugs are removed in `transport`, `group`, `plan`, `replica` and `store` | As strict. Each has the same steps and condition | Reading |
| `TestADamagedCopyMakesWayOnAnExhaustedDisk` loses its mark | Stricter. The shard must also become whole | Reading |
| `TestARetryAfterTheLossOfItsHomeCreditsTheGuestOnce` loses its mark | **It did not pass unchanged.** It wanted a retry that succeeds, and now wants `TOO_OLD`. One credit is still demanded, in nine cases instead of one | Reading |
| `halves_test.go` and `TestARefusalOutlastsTheEndOfAnEarlierUseOfItsID` want `TOO_OLD` | Right. Both expected a bug | Reading |
| `TestAForgottenIDTurnsAwayItsOwnAttemptsAndNoOthers` waits 62 minutes instead of 3 | **Was weaker:** a mark of two hours passed. It waits 3 again, without its last resolve, and a second case has that resolve | A run |
| `TestLongCommitsAreRepeatedNoFasterThanASlowLinkCarriesThem` waited 5 s instead of 2 | **Was weaker:** the product missed 2 s. That is fixed, and the test has 2 s again. A new one covers Commits that are lost once | Runs |
| `promote` gets `--accept-loss` | As strict. Refusals must hold with the flag too, and a planned switch has none | Reading |
| `TestAPartThatARestoreFinishesIsNoHalf` wants a failure | As strict about halves, since that message needs none to be found. It no longer sees exit code 0 | Reading |
| An export has no mark ahead of an ID's end | Changed with the product, and as exact | Reading |
| `staging_test.go`, `partition_lock_test.go` and `id_test.go` | As strict or stricter. No assertion changed | Reading |
| `promisecheck` inspects copies, shared names and fed values | Stricter. A backup is still judged as one read too, and a copy that is refused as empty is compared with the record. Only the new mixed run repeats `reshard` | Reading |
| The simulator's `hasSurvivor` uses its own record | Stricter. A wrong sighting no longer excuses itself. A run that its clone has outdone is still excused, unlike in 0.6.0 | Reading |
| The simulator's `mayNotTell` and `noteResolved` | Wider, with the product. An unrecorded `TOO_OLD` needs a commit that spans, and an ID past its window or a lost history. The model takes any such answer with a message for a guest's. A plain resolve may bar only a name that has gone | Reading |
| The simulator's audit and consumers | Stricter. They also compare locks and outcomes, and count by partition. Only a partition that a restore has not left intact may have a broken economy | Reading |
| `older_chains_test.go` allows the format that the older program has | As strict. A program without levels still allows only the earlier one | Reading |
| `TestTheCopyThatARefillAdvisesBringsTheIDs` loses its mark | As strict, with the same steps | Reading |
| After an accepted loss, two checks of guards take `TOO_OLD` for `CANCELLED` | Changed with the product. A read must show that the commit has not applied | Reading |
| The simulator allows such a resolve, and a second part that changes nothing | Wider, with the product. One shard's loss excuses a resolve on any shard | Reading |
| `promisecheck` forces its recoveries on a cluster of their own | **Weaker.** That cluster was no longer verified, and now is again. But the recorded calls and faults no longer run on a cluster that was recovered by force, except with `--from` | Reading, and a run |
| The rest | New arguments, helpers or more cases | Reading |

The testers' scripts that were mended are as strict by reading, but for one. That of a standby from 0.6.0 had been given a new archiver. With the old one and `--accept-loss`, it holds too. The two about moved values still fail on 0.6.0.

`TestAJoinerWhoseLogFilledItsDiskGetsAShardThatWasDeletedDown` once failed at a wait, and its message was lost. It waited for the joiner to leave, with no more writes. But a joiner that is full only for a moment returns, as in 23 of 40 runs, and then stays unless its disk fills again. With such a return forced, the test failed at that wait. It now writes until the joiner has left, and passed 10 forced runs of 10. It never failed by itself in these runs, so another cause is not ruled out.

| Planted fault | Result |
|---|---|
| `promote` needs no word. It trusts a cluster that is retired, silent or has no addresses. It ignores another heir, or an end that it cannot reach | Each of the six fails its test |
| A head answers polls unconfirmed | Both tests of a head that is cut off fail |
| The gateway reserves nothing for a large answer of the feed | The new `TestALargeAnswerOfTheFeedHasItsMemoryBeforeItIsRead` fails |

These tests had been loosened earlier. [Another reviewer](review-last-tests-of-level-3.md) has since checked what this one added, and has gone through all that this file calls weaker.

| Test | Now | By |
|---|---|---|
| The scripts across changes of head excuse stalls for 2 s | Unchanged, but `TestAStallIsClaimedOnlyWhileItLasts` checks the gateway's rule on a fake clock. It finds one false claim in 128 in 7 runs of 7. A false refusal that bypasses the rule in those 2 s would still pass | A planted fault |
| The check of limits excuses all after a change of epoch | It is repeated until a whole round needs no such excuse. A call that takes 2 s may still be repeated | Reading, and a run with two rounds |
| A deadline may be a minute late | `TestNoLifetimeIsLongerThanALateMessageExplains` allows a new cluster only its own age. It finds 50 s more in one commit of 97, in 3 runs of 3 | A planted fault |
| Only a relay is seen to move on after a failure | A second test has an ordinary client, in any order of addresses. It fails if that stops too soon or goes on too long | Planted faults |
| `promisecheck --large` | **Still weaker.** It checks no memory, so neither the forced recovery in CI nor the mixed run does | Reading |
| The floods of a disk | **Still weaker.** The old demands are marked as known bugs | Reading |
| The simulator's `beyondRebuild` | Such a run still need not settle. That takes a cluster in which no folder has the settings | Reading |

The changes to the checker and the simulator for resolves after an accepted loss were undone with [their fix](bugs/resolve-after-loss-says-cancelled.md).

## Losses, levels and copies

A model reviewer who wrote none of these changes read the tests and checkers that changed from 231b5bee to e530e39d.

| Change | Verdict |
|---|---|
| `promisecheck` again forces its recoveries on a cluster of their own | **Weaker, and not restored.** No record follows a loss at level 2, since its model demands that a plain resolve cancels. With `--from`, the record still follows the losses. One run of each kind passed, the latter from 0.6.0 |
| Two checks of guards and the simulator allow `TOO_OLD` after a loss | Wider, with the product. A read must show that nothing applied. In the simulator, one shard's loss excuses all shards |
| `TestANodeGetsItsShareAndAnotherRetiresWithoutCostingACopy` stops its load | **Weaker.** Even counts are demanded only without load, since placement follows calls |
| The load of `cmd/catena` does not count calls that the bench sheds | Slightly weaker. A client that blocked the sender for a second would pass |
| `TestSeveralPartitionsActAsOne` skips the key of a replay that has none | Wider only by that case |
| Two tests have a patient service, and five places wait for a node before `accept-loss` | The same assertions, with fewer chance faults |
| Restores into level 1 use a source of level 1, and a stand-in from far ahead is taken | Changed with the product. The new refusals are tested |
| Marks of known bugs are removed, and the old archiver gets nothing of level 2 | Stricter |
| The rest | As strict |

Parts of four fixes were then undone, one at a time, under the tests nearest to each. The whole suite was not run on them. Each new test fails with its part undone, and starts no process.

| Undone | Caught by |
|---|---|
| 1cd79605: a call from before a loss does not run | `TestACommitFromLevel1PaysItsGuestOnceAfterALoss` and two more |
| Its resolve reports no cancellation | `TestAResolveReportsNoCancellationAfterALoss` and two more |
| That resolve renews no mark | `TestAResolveLiftsNoTraceOfANamesSecondUse` |
| A restart keeps the loss | `TestOnlyACallFromAfterALossIsToldOfItsCancellation` |
| A restore keeps it | `TestEachPathKeepsWhatItIsSaidTo` |
| The service names it, and keeps it in the next epoch | `TestAHeadIsToldOfAnAcceptedLossFromLevel2On` |
| An import takes traces and stand-ins | `TestAnExportHasTheTracesOfNamedIDs`, `TestAnExportHasStandIns` |
| The replica tells its store of the loss | **New:** `TestAHeadReportsNoCancellationIfItsConfigurationNamesALoss` |
| An export writes the loss | **New:** `TestEachExportedPartitionHasTheTimeOfItsShardsLoss` |
| A settled hold leaves its trace | **New:** `TestAnExportHasTheTraceOfAPartThatItSettles` |
| 6b978926: backups and entries have their level | `TestLevel1TakesNothingThatHasLeftLevel2` |
| A replay checks its rows' level | `TestAShardLogsNoForeignRowAboveItsLevel` |
| The old archiver is refused | `TestTheLastReleasesArchiverGetsNothingOfLevel2` |
| A command without levels gets no cut | **New:** `TestACommandWithoutLevelsGetsNoCutOfLevel2` |
| 83682fb5: a copy writes the source's edge | `TestACopyIntoALongerWindowRunsNoIDThatHadExpired` |
| The shard heeds it | `TestOneStandInBarsAllIDsBeforeAnEdge` |
| The later trace stays | `TestACopyLeavesTheLaterTraceOfAGuest` |
| An edge from far ahead is refused | **New:** `TestACopyTakesNoEdgeFromFarAhead` |
| 64399d5f: the last entry stands in for `archive.json` | `TestAnArchiveOutlivesItsFirstFile` |

The new tests of exports check the parts, and not that `Export` joins them.

Since a1580c4e only `accept-loss` counts as a loss. `TestAHeadIsToldOfNoLossAfterARecoveryFromCurrentFolders` holds `recover --without` and `destroyed` to that where they lose nothing. With old folders they do lose writes, and by reading, a resolve can then still say `CANCELLED` beside a paid guest.

The later changes up to 0a12b2f0 are as strict, by reading. Four tests and helpers forget an ID by its real row, one resolve test keeps its assertion, and the simulator has lost an excuse for erasures. Two repeated promotions now pass `--accept-loss`, with the product, and new tests demand the refusals.
