# Making CI shorter

`.ci/run` took 19 to 27 minutes on 32 cores, and two of four runs that mattered had failed.

All times here are from single runs on a machine that other work kept at a load of 150 to 400. The run had about half of the cores, so the wall times are long and noisy. CPU times are steadier, but include the spinning of starved processes.

## Where the time went

I ran every test once with `go test -json`, with each package under `time`. That took 11:48 and 105 core-minutes, without lint or the race detector.

| Package | Wall | CPU | Why |
|---|---|---|---|
| `check/budget` | 691 s | 682 s | Every test ran alone. The first also compiled the program without cgo, for 90 s |
| `cmd/catena` | over 592 s | | 54 tests had run one after the other when I stopped it |
| `check/promises` | 551 s | 483 s | Eight clusters, one after the other |
| `check/sim` | 538 s | 1,688 s | See below |
| `backup` | 438 s | 541 s | 240 s of tests ran alone |

So the wall time was a few long chains of tests that mostly wait, and not a lack of cores.

## What each change gained

| Change | Before | After |
|---|---|---|
| The tests of `cmd/catena` run side by side | over 592 s | 106 s, with all turns to itself |
| Those of `backup` | 438 s | 157 s, likewise |
| Those of `promises` | 551 s | 257 s, in a whole run |
| Those of `budget`, but for three that set the program | 691 s | 410 s, in a whole run |
| The simulator's seeds run before its large worlds, not beside them | 1,688 s of CPU | 461 s |
| `go run -exec cp` takes the linked program from Go's cache | 5.5 s of CPU for each package | 0.7 s |
| Lint, the TypeScript client, the schema and the race detector run beside the tests | Their sum | Lint's 283 s and the client's 148 s ended within the tests' 419 s |

The simulator's three large tests take 40 to 60 s each when alone. One keeps 600 MB alive. Beside them the 2,500 small runs, which allocate quickly, made the collector mark those heaps again and again under the memory limit. I first suspected the cost of a seed, and a profile showed nothing to gain there.

With an empty build cache, installing and compiling take 77 s. The one run of `.ci/run` that I let end took 11:40 and 205 core-minutes, with a warm cache, of which 41 s were for installing and compiling. Three of its tests failed.

## Turns

`-p` and `-parallel` limit packages and the tests in each, but not the clusters on the machine. Low values leave the cores idle while the last package runs, and high ones starve everything at first. So a test that starts processes now takes one of a fixed number of file locks, which all packages and stages share.

- Taking the turn in `testcluster.New` would have needed no edits. But tests with two clusters could deadlock, and some start their time limit before their cluster.
- My first version filled 38 GB of disk. The old limit of three fault scenarios at once had been about the disk too, and two tests of stand-ins take 5 GB each. Such tests now share three more turns, and the peak that I saw since is 32 GB.

## The race detector on the log and the store

At full size the store's tests had not reached a quarter of their number after three minutes. The time is the detector's own, mostly on the copies of the simulated disk. So that pass uses `-short`: a quarter of the seeds, and one image of a crash in ten. The log then takes 110 s of CPU and the store about 400 s. The plain run keeps every case. It found no race.

## Tests that failed under this load

| Test | Cause | Fix |
|---|---|---|
| `TestADamagedManifestDoesNotRollTheLastCopyBack` | During a trim of 26 s the shard flushed a third time. The log still had that flush's entries, so the right answer came | It harms the record of the flush that it means |
| `TestRefusedStarts` | One status that came late ended the rig's wait | The wait goes on after a time-out, and only then |
| `TestASmallEntryThatWaitsIsNotPassedOverByLargeOnes` | A round took over a second, after which a place in the line rightly lapses | Virtual time. It still fails if no room is kept |
| `TestALongIndexLosesItsOrphansAfterARestartAndItsOtherKeysExpire` | The pass rests 49 times as long as it works | The wait allows for the longest rests |
| `TestTradeAllocatesNothing` | Under the detector `sync.Pool` drops items | Only in the plain run |
| `TestOneRackOfThreeAcknowledgesNothing` | It read the status while heads were being spread. A whole cluster is not yet at rest | It waits for the sentence |
| `TestScripts` | A large call waited 2 s and gave way, as documented | It times its calls, like the scripts across failovers |
| The contract tests under the detector | Starved nodes were replaced without end, and a scan took 343 s instead of 55 s | Their shared cluster has `PatientService` |

A panic in one test of `cmd/catena` also left a `catena up` running on the old releases' fixed ports, which failed two other runs. Its commands now die with the test.

## Tests that failed at a load of 500

None of these failures showed a fault of the product.

| Test | Cause | Fix, and why it is as strict |
|---|---|---|
| Three runs of `promises` proved too little | They got 8 to 28 final answers to spanning commits, or 3 to peeks | The calls and the faults go on, for up to 5 minutes more, until the workers have met each kind of answer. The demands are the same, and no calm time is added to meet them |
| `TestAnyHarmToANodesFilesGivesNoOlderAnswer/stand-in` | The log took over 5 minutes to go round, so the stand-in rightly became a full copy and had no spills | Its grace is a day. The harms and checks are the same |
| `TestAStalledShardHoldsUpNoOtherOnAStream` | The sound shard was silent for half a second, which is a stall | Virtual time, over pipes. It still fails if stalled calls count against the stream's share |
| `TestAQueueOfStalledSavesHoldsTheOverdraftOnlyOnce` | The queue took longer than the 10 s that a message may wait | Virtual time. It still fails if a line forgets that a call has given way |
| `TestAFlushDoesNotWriteDraftedValuesAgain` | An entry that finds no spare draft is logged whole. With 10 ms for each spare, the flushes wrote 14 MB of 16 | It waits for the spares, and keeps the slow keeper. The flushes wrote 783,270 bytes in each of five runs, against the same limit |

I suspected that the new rules for credits and IDs had made conflicts rarer. They have not. In one run each, 277 of 2,367 applied, refused or conflicting spanning commits were conflicts in 0.7.0, and 179 of 1,445 are now. Peeks with an outcome were 184 of 467, and are 182 of 425.

For the drafts I first waited only after a miss, until another shard got a draft. That left 1.0 to 1.5 MB against a limit of 1.6 MB, and so still rested on luck.

Three more failed at that load: `TestPromisesHoldForLargeValues`, `TestAFullClusterSaysSoAndTakesANewNode` and `TestTheCAIsReplacedWithoutARestart`. Their fixes (141975e2, ac5a94bc, eed79028) were [weaker than the tests](review-tests-of-level-3.md), and were undone. They pass at CI's own load, and still rest on some speed.

## Not done

The tests of commands and backups still start real processes. A node cannot run under `testing/synctest` without another network layer, and running side by side gave most of the gain. The run has not been timed on two cores. [Its stages now run in three groups](closing-the-known-losses.md#ci).
