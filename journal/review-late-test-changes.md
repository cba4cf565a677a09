# Review of the last changes to tests

By a model reviewer that had written none of them. A row that names no run was judged by reading.

| Change | Old test wrong? | As strict? |
|---|---|---|
| The simulator's alarms, behind an opening that never opened (da7b64a) | Yes. It asked for what the service has no record of. Seed 2090231 now passes with either form | Yes, but for that case. A rift with no end fails 677 of 800 seeds with both |
| The simulator's mended copies (0c04576) | Yes. Seed 2249188 fails only with the old form | Yes. The verdict only waits for the news of the loss |
| Its other changes since 1124d58 | | None loosens a check. Two known failures must now pass, and more nodes may lose the service |
| The link test waits for the client's memory (4125754) | Yes. It ignored a failed reservation | Stricter. It passed 100 times, and fails if an answer is held back or the wait counts as silence |
| The client's flow tests | Yes. Their bounds were the constants that they checked | Stricter. They catch a queue that stands after 100 ms, and waits of 300 ms. The one removed test has moved |
| The backup tests' `Hold` (97564be) | Yes. It dialled once, unlike the command | Yes. Holds and cuts are still made once |
| `TestBackupsCannotUseUpOpenFiles` | Unchanged | Yes for the limit on cuts, without which it fails. It passes without the limit on scans, as it did before 97564be |
| The budget of all connections | It was an expected failure | Stricter, with more kinds and callers, though a quick run has 3 s for each, not 10. The old test passes too, at 111 MiB |
| Half headers in HTTP/2 | One was an expected failure | Stricter. Both are in `headers_test.go`, with TLS too |
| `TestOpenStreamsAreBounded`, and streams that stall | Streams have left the ledger for the port's memory | Yes. The ledger must now be empty |
| `TestNoEntryGoesToACrowdedLog`; the memos that halt an old service | They named a field and an epoch that have changed | Yes |
| A delete behind a flush that does not fit | Yes. No freed space could help its disk | It asks for more, that the space comes back. But it takes the space only once the backing is there, so the moment before is untested |
| `TestBudgetFollowsDemand` | Yes. Open databases now count | **A little weaker.** Its upper bound is tighter, but a busy shard's least share is now of the product's own `tables()`, however small. The test should work that size out itself |

## Planted faults that got through, before these changes and after

| Fault | Passed |
|---|---|
| Any snapshot mends a copy, whatever `mendedBy` says | Seeds 1 to 4,000, since the model takes the chain's word. At the newest commit also the chain's tests, and those of the simulator and the replica that are named for snapshots or damage |
| A return to a lost history guesses all rifts | Seeds 1 to 4,000. `TestAReturnToALostHistoryDoubtsNothingFromBeforeTheFork` catches it |

`TestBudgetFollowsDemand` now has its own figure for the tables' part, and `TestAScanBeyondTheLimitWaitsForAnotherToEnd` covers the limit on scans.
