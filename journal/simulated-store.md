# The real store in the simulator

## The problem

A shard's data in the simulator was one counter. 1,000 seeds reached 98% of `chain`, and under 1% of `store` and `txn`, where most new features go. A review then showed that an entry which bypassed the executor could let a balance be spent twice. No seed could have found that.

## Options

| Seam | What runs | Verdict |
|---|---|---|
| Below the executor and the overlay | Those two and the codec, over a map | Not built. It leaves out generations, the cache, parking, latches and flushes, whose order is what a simulator is good at |
| Below Pebble, on a file system in memory | Everything | Not built. Pebble starts its own goroutines, so no seed would replay |
| Below `store.Shard` | All but Pebble, packs and folders | Chosen |

A database reaches its pairs and its goroutines through a `backing`. The simulator's keeps an ordered map that never changes, so an image of a disk or a snapshot costs nothing. Fetches and flushes are events.

## The checks

The store runs first, and a plain model is asked afterwards. Where the contract leaves the head a choice, the model takes the head's, if that is allowed: the next version, whether an old ID has expired, and whether a full disk bars a write.

Each entry that any head makes leads from one state of the model to the next. So the states form a tree, and a deposed head is checked against its own branch. An entry may commit only behind the state that it was executed on. A copy of a database is read as a backup would read it, at each snapshot, each cut and the end of a run. It must have the model's keys and IDs, and a whole economy, which is checked without the model.

## Levels

An older program is this build, which says and stores nothing of higher levels. Checks stand for the damage that the real one would find. The members of the service always know the highest level, and no field of a message is dropped, so the old release's own code is tested only on real processes.

## Numbers

Statements that 1,000 seeds reach:

| Package | Before | Now |
|---|---|---|
| `txn` | under 1% | 85% |
| `store` | under 1% | 62%; its executor 95%, its overlay 98% |
| `store/rows`, `store/ids` | not measured | 88%, 93% |
| `replica` | 72% | 76% |
| `chain`, `plan` | 98%, 93% | the same |

Most of the rest of `store` is folders, snapshots, packs, budgets and restores. A seed takes about 50 ms of CPU, and took 25, on a crowded machine. The profile is flat.

I planted 23 faults, one at a time, and all were caught. The number is the first seed that fails.

| Seed | Fault |
|---|---|
| 1 | An empty entry retires another's place in the overlay, as in the review. An uncommitted ID is not seen. An answer leaves before its commit. A rebuild forgets the level |
| 2 | Reads see the overlay |
| 3 | An internal entry is not counted in the overlay. Its older layer, or its deleted prefixes, are not seen. A long read defers nothing. A long write latches nothing. A flush omits deletes. A move keeps its source. A freeze counts only once it is applied. The shard's time follows the clock back |
| 5 | An evicted ID counts as absent. A generation is released under a parked call |
| 3, 6 | A resolve, or an ID that is too old, is not recorded |
| 7 | Versions do not leap at a new head |
| 9 | The overlay outlasts its head |
| 21 | An older program is admitted after the pin |
| 104 | A range's digest outlasts a change |
| 855 | A level is put in force before all folders have the pin |

## Can a seed be made cheap again?

With moves, expiry, the feed and commits over several partitions, a seed took 0.11 s, and a million 30 core-hours where they once took 11. I hoped for several times less, and **found no way to it.** The figures are CPU time on one core of a crowded machine, for the same 150 or 400 seeds, with the variants side by side.

| Tried | Gain | Kept |
|---|---|---|
| No collection up to 1 GiB, in the place of `GOGC=2000` | None | No |
| `GOGC=400`, for a heap that fits the cache | 10% slower | No |
| A build guided by the profile | From 2% slower to 5% quicker | No |
| Huge pages for the heap | 3 to 9% | No. It takes a trick with the runtime's memory |
| Those, with `GOAMD64=v3` and Go's specialised allocator | Nothing more | No |
| One map for all nodes' folders, and a list made at its size | 3% in one run, with the same counts | Yes |
| `GOGC=600` under a limit, in the package's tests, which had 100 | 689 s of CPU became 444, at the same peak of 2.7 GB | Yes |

The profile of 900 seeds is flat. The replicas' steps take 46%, the planner 10%, flushes 7% and the clients 7%. Starting a node's replicas takes under 1%, and the simulator's own functions 12%. So most of the time is the product's, and only fewer calls or faults in a seed would save much of it.

## Wrong guesses

- I kept the tiny limits in bytes. Real entries are several times the model's, so most heads could have only one in flight. Only the counter of logs set aside showed it: 66 in 1,000 seeds, against 113 before, and 165 once the limits were scaled.
- Closing a store first ran the flushes that were due, so a crash lost nothing from memory. The random seeds passed, and one script failed. A flush after a death is now an error.
- Every node that was not isolated heard of a pin within a tick. With that, 1,000 seeds missed the last fault above.

## What it found

[A report of an erased copy](bugs/new-copy-repeats-old-report.md), and [a deposed head that used a new level](bugs/deposed-head-uses-new-level.md).
