# The last checks of level 3

A model tester that wrote none of the product checked it after its last change, 5df4e112. This is what it ran and saw, as each run first came out. The machine was shared, and its load was between 40 and 260 on 32 cores, so no time here is a measurement.

**No run on real processes lost a write or gave a wrong answer. Three of 21,000 new seeds of the simulator fail, and in one of them a call runs again after its ID was erased.**

## The record

The checker shares no code with the product's own. It records every attempt of every call, takes each key's order of writes from the feed, and runs the calls again in a model. All answers must fit one serial order that respects real time.

| Promise in [the guarantees](../docs/decide/guarantees.md) | How it was checked |
|---|---|
| Commits are whole, serializable and durable. Reads are linearizable, and pages complete. No debt, no repeated version | The model and its order, and a last read of everything |
| A write applies at most once, its first outcome is final, and a resolve settles it | Each ID is raced and repeated through other clients |
| Retryable means no effect, and an update's failure is final | Every answer is compared with the feed |
| A key never goes early or comes back | The model. Lateness is only measured: at most 344 ms on the last build, outside freezes |
| The feed is complete, has no gap, and is caught up when it says so | Other consumers change client at each cursor, and must agree with the first |
| A freeze is complete | No commit lies within one |
| A backup, an export and a restore to a time are each one state | Each is a read in the order. A restore to a time is allowed 200 ms either way |
| Up to f failures lose nothing | All of these under faults, and `catena verify` |

Calls went through the Go, TypeScript, Python and C# clients, JSON, gRPC, batches and streams. Nodes and members were killed, paused, cut off, emptied and rolled back, all were stopped at once, and connections were reset. Meanwhile an operator moved ranges, and in the first three runs also froze, drained and erased IDs.

| Run | What it adds | 8e44b7d8 | 12e9ce2c | 5df4e112 |
|---|---|---|---|---|
| All together | TLS, 150 more Go clients in one process, 350 MB of values on five nodes of 192 MiB, a backup and an archive | Clean, 95,473 calls | Clean, 89,835 | Clean, 113,999 |
| Power | Unsynced writes are lost or torn. Values of up to 1 MB | Clean, 48,732, but a lie was missed | Not run | Clean, 91,973 |
| Small | TLS, nodes of 128 MiB in three racks that flap, a window of 8 s, `recover --without` | Clean, 86,660 | **190 objections,** 80,980 | Clean, 92,049 |
| Quick disks | Files in memory, so that loops write drafts. Eight to ten power cuts | Clean, 106,107 | Clean, 59,989 | Clean, 69,996 |
| Packs | No feed, so that packs are collected. Go alone, and each key has one owner that knows its value | Clean, 53,128 | Clean, 28,813 | Clean, 45,643 |

At 8e44b7d8 the first run had 200 clients and 480 MB on nodes of 256 MiB, and neither it nor the second drew a power cut. Faults have since been dealt from a shuffled deck. On the last build, 21 to 43% of the attempts in the first four runs ended as retryable or unknown. The load has short deadlines and a few very hot keys, and without faults 0.7.0 and 8e44b7d8 failed alike, in about 4%. A run of 7955cc45 between those two had 27%, with commits nine times as slow; the machine's load is the likely cause.

What failed:

- **The very first run, with no faults.** It had 400 Go clients on nodes of 128 MiB, and seven of its last reads failed for a minute. That is probably more connections than [such a node takes](../docs/operate/capacity.md), but it was not traced. No answer was wrong. Later runs had fewer clients.
- **A missed lie.** The checker plants 16 lies in its own record. One removed a consumer's last transaction, which leaves no gap. It now removes one between two others, and all 16 were found on the last build.
- **The 190 objections** were answers of `TOO_OLD` that name a forced recovery, which the checker does not know of. Of the 212 such answers, 38 were to calls from before the recovery. The other 174 followed a resolve in the minute after it, or were to an update, which resolves by itself. None of those calls ran afterwards. The manual did not mention that minute, and now does. The checker is unchanged; the last build's run had a recovery too, but no such answer.

Not in the record: wrong clocks, full disks, damaged files, standbys, and delayed or randomly lost packets.

## The simulator

Seeds 770000000 and up ran on 5df4e112. The three failures replay exactly, and none is mended. [The known issues](../docs/decide/known-issues.md) list them. The last two were not traced.

| Seed | What happens | Harm |
|---|---|---|
| 770015922 | At level 2, a call gets a replay, and an operator erases the ID. The same call then runs anew, and is refused by its own condition. Its clock is exactly a minute fast | **It could have applied** |
| 770013859 | Three seconds after a name has ended, a guest answers a new call with `TOO_OLD`. The model allows that only after a gap | A call fails, and nothing runs |
| 770015574 | After a power cut, a node has an alarm because it last ran under an older release | A false alarm |

Prints in the code gave the cause of the first. At the shard's time of 4,879 ms, the call dated 64,879 is just accepted, and its replay leaves a fence of 64,880. An erasure in that same millisecond replaces this fence with the shard's time plus a minute (`fenceAll`), which is 64,879 and lets the call pass. That rule does not look at the level, so level 3 probably has it too.

A plain try on real processes, which did not aim at that millisecond, did not show it. A call that is 55 s ahead gets the replay and then `TOO_OLD`, and one that is 65 s ahead gets no replay.

## The upgrade from 0.7.0

| Part of `scripts/upgrade.sh` | Build | Result |
|---|---|---|
| `plain` | ddd163cd | Holds, with no failed call. The longest wait was 1,876 ms, against an aim of 250 ms |
| `plain` | 12e9ce2c | The same, with 698 ms. `tls` was then stopped at its start, for want of disk space |
| `plain` | 5df4e112 | Holds, with no failed call. 82 ms, on a calmer machine |
| `tls` | 5df4e112 | Holds, with no failed call. 284 ms, which misses the aim |
| `kills` | 5df4e112 | Every promise holds in 421,112 calls |
| `mixed` | 5df4e112 | Passes |

`go run ./cmd/catena demo` had no errors on 5df4e112, and its audit passed.

## The scripts of earlier bugs

All 26 scripts of the losses, wrong answers and outages of 0.7.0 hold on 5df4e112, and so do five variants. In an earlier run one could not tell, since HAProxy was missing.

Of the 212 scripts of earlier fixes, 157 ran on 8e44b7d8 and another 33 on 5df4e112. Of those, 183 hold. Six are among those that [were outdated already](closing-the-known-losses.md#the-scripts): five with proxies cannot tell, and the one that pages by hand fails. One more opens a page of the manual that has moved. Not run were 13 that make file systems or touch the kernel's settings, six that name a flag which is gone, and three that have lapsed.

## Planted faults

Each was planted alone in a copy of 8e44b7d8. A dash means that it was not tried. `promisecheck` ran for 20 to 40 s with `--crashes`, and for the first two mechanisms also with forced recoveries, `--names` and `--restores`.

| Mechanism | Fault | Simulator | `promisecheck` | Unit tests | The record |
|---|---|---|---|---|---|
| Ends of traces | Any fence lifts a trace | Missed in 6,000 seeds | - | Caught | - |
| | A trace with an end bars no dated call | Missed in 6,000 seeds | Missed | Caught | - |
| An import's bounds | A shard ignores them | Missed in 1,000 seeds | Missed | Caught | - |
| | Only one shard is told | - | - | Caught | - |
| Census of packs | A rewrite goes by the sample | - | Missed | Missed in `packs`. The store's noticed that nothing was collected | A shard is lost |
| Drafts | A loop skips its sync | - | Missed | Missed | A shard is lost |
| Pooled buffers | A small entry's layer does not hold its buffer | Caught by seed 10 | Missed | Missed with `-short` | - |
| Batched streams | Answers stay in the stream's buffer | - | Caught at once | Caught | - |
| | A batch passes a torn frame | - | Missed | Caught | - |

So the aim that the simulator and `promisecheck` catch a fault in each new mechanism is **not met**. The ends of traces and an import's bounds rest on unit tests alone. The census and the drafts have since got a unit test each, and both fail with these faults.

A run with the feed on says little about the collector, since the feed keeps dead values. And a loop writes drafts only where a sync takes under 200 µs. That is why the record has its last two runs.
