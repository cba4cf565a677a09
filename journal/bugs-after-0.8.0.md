# The first fixes after 0.8.0

What model testers found, how the fixes were checked, and what is open. Each bug has [its own file](bugs/README.md). Results are the fixers' or testers' own unless they are under [The last checks](#the-last-checks).

## Testers of 0.8.0

| Part | Checked | New bugs |
|---|---|---|
| The core, with features in pairs | 1.5 million commits against an exact model, with 19 power cuts | Two that pass a node's memory. No loss or wrong answer |
| The four clients | 92,000 calls in one record, with TLS | Ten: a doubled write behind a proxy, two wrong answers, seven outages |
| The operator's tools | Up to 18 nodes and 15 replicas, XFS, Prometheus | Eight: an old command that drops a backlog, four wrong alerts, three refusals |

All are fixed but [the large values in guests](bugs/guest-saves-pass-memory.md).

## Testers of the fixes

Each had 10 to 25 minutes of running time, and not the 30 that were planned.

| Fixes | Finds | Since then |
|---|---|---|
| Request IDs | Four regressions, all refusals | Three are mended. A write through a proxy still gets no other beginning |
| Backups and standbys | Two imports that double | The import's check was replaced by [claims](import-claims.md) |
| Storage | Small files with a bad inode | Fixed for the databases' files and the lock |
| That fix, and the sweep's memory | A stale identity after a repair and a way back to 0.8.0, which could open a shard without its writes | [That part was taken out](bugs/bad-inode-of-small-file-ends-node.md) |
| The membership service | Seven, three of them regressions | Three are fixed. [A kept history](bugs/kept-history-yields.md), [`wait`](bugs/wait-trusts-unused-links.md), [kept rows](bugs/kept-rows-block-lost-ranges.md) and a message are open |
| The clients | Twelve, eleven of them regressions. One lost writes: the copies of a Python template shared an ID | Ten are fixed, and two have steps in the changelog |
| The wait after a restart | A shard with no range stayed closed | Fixed |
| The import's claims | Four ways to double, all in 0.8.0 too, and two new refusals | [One is narrowed](bugs/newer-export-doubles-item.md), and [the rest are open](bugs/import-still-doubles.md) |

**What went wrong.** Most groups of fixes brought regressions, and the clients' most of all. Their own tests and the first testers' scripts had all passed. Only a reader who had not written the change found them.

**No tester has seen** the mends of the regressions in the clients, `index` and the request IDs, the narrower import, or the archiver's look at the status.

## The last checks

| Check | Commit | Result |
|---|---|---|
| The 229 scripts of bugs that were fixed before | 6020982f | 228 hold. One needs a server of 0.5.0, which this release cannot call without TLS |
| The 42 scripts on the core, request IDs and tools | 7687f3f6 | 33 hold, and [an incomplete check](clocks-and-traces.md#what-is-left) is still broken. Two need servers of 0.7.0, two lacked Kubernetes, and one was stopped; their fixers had seen those five hold. Three meet a new refusal or wait. Their mended copies hold: one as its fixer ran it, and two that have had no review |
| `scripts/upgrade.sh` from 0.8.0, `plain` and `kills` | 7687f3f6 | No call failed in `plain`, and the longest wait was 125 ms. Every promise held in 652,481 calls |
| `catena demo` | 7687f3f6 | A clean audit |

No score was taken, and the cost of these fixes for a trade has not been measured.

## Leads that nobody has followed

- After `catena discard` has ended a node's own alarm, the status may name that node for a shard's kept rows. A repeat of the command would then erase them. [That was real, and is fixed](bugs/repeated-discard-erases-rows.md).
- The simulator's seed 880006621 once left a joiner that never caught up. Later builds draw another run.
- A head of 0.8.0 may give an undated call's trace a deadline during an upgrade.
- If the feed is turned on before the first commit with guests, `half-applied` exits with 9 for an earlier time, although nothing was dropped.
- On disks of 1 GiB that were a fifth full, the feed dropped half of its history within a minute.
- With 100,000 long keys on one deadline and 128 MiB, an export waited 41 s for the sweep, against 20 s in 0.8.0.
- An export may show a guest's unsettled key whose deadline has passed.
- While a restarted cluster waits for its archiver, `thaw --take-back` gives wrong advice.
