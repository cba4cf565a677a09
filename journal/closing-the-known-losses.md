# Closing the known losses of 0.7.0

Release 0.7.0 had 26 scripts that showed a loss, a wrong answer or an outage. This entry has what spans the fixes: how they were checked, what the checks found, and what is open. Each mechanism has [its own entry](README.md). (h) marks what only another model saw.

An earlier attempt's fixes were never merged. Of its model testers' four finds, only the number is on record, so they could not be taken up.

## New mechanisms bring new bugs

Each mechanism went to a model tester for 30 minutes as soon as it was merged, and each repair went to another. All finds are theirs (h).

| Part | Finds | What came of them |
|---|---|---|
| Damaged bytes, and whole pages | 5 | Fixed. One silent loss came from the fix for a full pool, which took an unreadable value for a torn one |
| Read errors, after that repair | 3 | Fixed, with a fourth. No tester has had that second repair |
| Promotions, archives and restarts | 7 | Fixed |
| The same, after that repair | 6 | Five fixed, three of them by deleting a rule. One is an exception: a cede that only lost logs knew of |
| Request IDs | 7 | Five fixed. An ID that ended under 0.6.0 is an exception, and a keyless partition in a whole export is open |
| The same, after that repair | 6 | One fixed, one [in part](a-loss-in-a-whole-export.md), and one is an exception. Three are open. [A simpler design](traces-go-home.md) would end two of those, and is the next thing to build |

No tester came back empty, so the list of losses is not closed. Nearly every find was a place where a fix **guessed**: whose archive a slot was, that a stored proof still held, that a missing `User-Agent` meant one client, that a running member had missed nothing. The repairs that lasted deleted the guess, and paid with a wait or an upgrade step.

## Three small ones

- **The feed's oldest start** went on at a range's new shard after a forced recovery, and so left out records that were kept. Half of those went with the disk, so an error is the only true answer.
- **CUBIC takes a privilege** where BBR is the default. A line in the log would leave the deployment on BBR. Every process may have Reno, which CUBIC follows on short paths anyway, so that is the second choice. Its latency was not measured.
- **`statx`** gets no fallback. The manual and the error name Linux 4.11.

## Judged to be no bugs

- `feed-oldest-always-too-old` once failed on a crowded machine. A consumer that needs longer than its head start is overtaken, and `TOO_OLD` is then true. The script held in both later runs.
- [Unknown outcomes on slow disks](bugs/unknown-on-slow-disks.md) are an overload of hot keys (h).

The two bugs of large nodes, in the filters and in the collector, wait for the work on large data.

## The scripts

All 26 held at 3c59b428, and again at adfcd554 with the flags of their variants. Of the 212 of earlier fixes, 198 held as they were at 3c59b428.

| The others | Why | With that mended |
|---|---|---|
| Five | Their proxies look for a request at the start of a connection, which now has the offer of checksums | Hold |
| Five | They pass `--keep-values`, which is gone | Hold |
| `cross-scans-leave-no-room-for-gets` | It pages by hand, and so meets the break that the changelog names | Holds with `paged` |
| `level-old-head-names-no-level`, `public-typescript-named-id-invalid-in-upgrade`, `split-restart-forgets-old-client` | They need a server or client from before 0.7.0 | Lapsed |

## The upgrade

At adfcd554, `scripts/upgrade.sh` from 0.7.0 passed its parts `plain` and `kills`. No call failed in the first, and the longest wait was 27 ms. The second kept every promise in 493,379 calls. The parts `tls` and `mixed` were not run on that build.

## The score

Nine nodes of 2 cores and 1,498 clients, as in `scripts/crowd.py`, in turn on an idle machine. These are the local trades' p99s in ms. The first run of 0.7.0 gave no result, since its load ended after the common start. No call failed, and each audit passed.

| Trades/s | 3db67af6 | 4f570760 |
|---|---|---|
| 35,000 | 10.2, 14.5 | 12.1, 6.2, 5.9 |
| 42,000 | 6.4, 6.8 | 8.0, 7.6, 12.4 |
| 49,000 | 10.7, 8.2 | 9.1, 7.1, 6.7 |
| 56,000 | 23.3, 10.3 | 35.8, 15.8, 9.3 |
| Score | 42,000, 49,000 | 49,000, 49,000, 56,000 |

So the entries' checksums and the splits cost nothing that these runs can show. They have TLS, so the checked connections were not timed. Lower rates miss now and then in both builds, which points to a stall and not to a lack of CPU.

## CI

With all stages at once, beside other work, the load reached 500 and a dozen tests failed. In three groups, with 15 clusters at once in place of 23, the first run passed in 927 s. The second failed for a bug in the product that was minutes old, and the third passed in 1,047 s beside other work. That misses the aim of 12 minutes. The plain tests take 6 minutes, the store under the race detector 5 with most cores idle, and the clusters under it 4. Starting the store's pass earlier is the next thing to try.

## The simulator

The aim was 300,000 new seeds, which take some 15 core-hours. There was room for about 80,000 on the last builds: 20,000 at 6a8c2bc2, and 60,000 at 670ee62b. Four failed, and none of those with a lost or doubled write.

- **Three never settle, with a replica that is stuck:** 200000814 at 6a8c2bc2, and 300015742 and 300024109 at 670ee62b. Only the first was traced. Its one replica has no room to apply, and the flush that would make room waits for a long read that defers changes. That read never ends. It probably waits for the head's window, which only applying can open; that part is read, not proved. Whether 0.7.0 has the same is not known.
- **300015398 at 670ee62b** sends another body under an ID that a partition's restore has undone. The shard calls that invalid, and the model too old. Nothing runs either way. `ids.Judge` and the model test the two in different orders, and neither was changed.
