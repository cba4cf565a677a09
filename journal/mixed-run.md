# One run for all features

The checks ran the features apart, and missed the bugs where two meet. [`promisecheck --mixed`](../internal/check/README.md#the-mixed-run) runs them together.

Calls that share a name are in the ordinary history, each under an ID of its own. So the existing model judges them, also in restored states. One inspection serves backups, restores, standbys and imports.

## What catches each fix

Each fix for a loss or a doubled write below was undone in turn, by one edit in a build overlay. The simulator ran 200 seeds, and the mixed run one seed at the size of its test. A dash means that the simulator lacks that code, and an empty cell that the check was not run.

| Bug | Undone | Own test | Simulator | Mixed run |
|---|---|---|---|---|
| [repeat-outlives-its-id](bugs/repeat-outlives-its-id.md) | An ID that ends leaves no mark | Yes | No | Yes |
| [marks-lose-a-time](bugs/marks-lose-a-time.md) | A replay to a fast clock raises no mark | No; one was added | Yes | No |
| [replay-ahead-outlives-erasure](bugs/replay-ahead-outlives-erasure.md) | A clock that is a minute ahead gets a replay | Yes | No | |
| [same-txn-pays-twice](bugs/same-txn-pays-twice.md) | Each commit of a `Txn` begins anew | Yes | - | |
| [undone-call-runs-again](bugs/undone-call-runs-again.md) | A restore fences no name | Yes | No | Yes |
| [undone-id-answers-applied](bugs/undone-id-answers-applied.md) | It leaves no tombstones | Yes | - | Yes |
| [partition-restore-drops-kept-id](bugs/partition-restore-drops-kept-id.md) | It writes an old ID over a trade's | Yes | - | Yes, after a change |
| [copy-erases-keys](bugs/copy-erases-keys.md) | No look for keys under the lock | Yes | - | |
| [restore-empties-omitted-values](bugs/restore-empties-omitted-values.md) | No proof of values | Yes | - | |
| [backup-drops-earliest-call](bugs/backup-drops-earliest-call.md) | The manifest lacks it | Yes | No | |
| [cut-has-write-before-it-commits](bugs/cut-has-write-before-it-commits.md) | A pause is reported at once | Yes | No | |
| [export-drops-ids](bugs/export-drops-ids.md) | No IDs by default | Yes | - | Yes |
| The same | An import adopts no marks | Yes | Yes | Yes |
| [expired-line-deletes-live-key](bugs/expired-line-deletes-live-key.md) | No line counts as expired | Yes | - | |
| [feed-drops-replaced-values-early](bugs/feed-drops-replaced-values-early.md) | No replaced value is kept, which is worse than the bug | Yes | No | Yes |
| [feed-drops-moved-values](bugs/feed-drops-moved-values.md) | Values of a range that has left go | Yes | No | |
| [feed-cut-off-head](bugs/feed-cut-off-head.md) | A poll is not confirmed | Yes | No | No |
| [flipped-bit-drops-later-writes](bugs/flipped-bit-drops-later-writes.md) | A commit point proves no value | Yes | No | |
| [late-order-erases-last-copy](bugs/late-order-erases-last-copy.md) | A copy is erased with no answer | Yes | No | |
| [late-word-meets-later-outage](bugs/late-word-meets-later-outage.md) | An operator's call names no map | Yes | No | |

The simulator grew meanwhile, and the rows `repeat-outlives-its-id` and `undone-call-runs-again` were run first. The mixed run at first missed `partition-restore-drops-kept-id`. Its name was kept for 1 s, which can end before the restore's time, so it is now 5 s.

The fixes of promotion, pruning, rival backups, an archive's lost files, leaps of time, refills and the TypeScript client were not undone.

## Runs

| Runs | Result |
|---|---|
| 29 of the test, most on two cores of a crowded machine | 27 held. One found [a bug in `verify`](bugs/verify-ignores-a-larger-map.md). In one, splits kept undoing the last `reshard`, as the manual says they may |
| 11 with 150 s of faults, seeds 11 to 21 | 8 held. One asked for a copy of a partition that had no write yet, which is now judged as empty. Two were not whole within 90 s |

Those two shared four cores with other clusters, on a machine with a load of 150 to 350. Their chains were still changing, and became whole later. Their records were not judged. The limit stays.

## What failed

- **A cut stalled the sound links.** The proxies read `/proc/net/tcp` to find each caller, which took 0.1 s of CPU with 45,000 sockets on the machine. With one node cut off, the shards served after 2 to 11 s. Asking the kernel for one socket made that 0.7 to 1 s.
- **Restores without a rest** made the test take 135 s on two cores. With 12 s between rounds it takes 80 to 110 s.
- **Splits during the audit** keep moving heads, so they now end with the last blackout.

## Not covered

The run does not use S3 or full disks, and has not been tried with `--clocks`, `--tls` or `--from`. It compares no deadlines in restored states, resolves no shared name, and sends no body again as a new call.
