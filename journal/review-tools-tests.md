# A second reader of changed tests

The model tester of the operator's tools wrote none of these changes. It judged them by reading.

| Test | Verdict |
|---|---|
| The simulator's `damagedIn` | The old check judged a report by a disk that came later. The new one is as strict |
| The simulator's `beyondRebuild` | The old check asked for what no service can know. The new one is an exemption from liveness, but only beyond the contract, and judged from the disks |
| `awaitReports` | As strict. It can still fail if a whole election fits between its two statuses |
| `TestInterruptedRestoreCarriesOn` | As strict: only its set-up changed |
| The tests of `export` | Weaker, since none compared what goes to standard output any more. `TestImportTakesOnlyAWholeStream` now does |
| The two tests of a rebuild with two histories | As strict. The second no longer covers histories that forked under an earlier release |

It also mended four of the outside scripts that showed bugs, where the fixed product refuses a step of theirs or the procedure has changed: the backup of half a restore, the cut-over, the node that is held out, and the forgotten alarm. Each holds now, and still fails on 0.4.0.
