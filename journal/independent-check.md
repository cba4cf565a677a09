# An independent check of the promises

`cmd/promisecheck` was written by a model from the documents alone: the requirements, the guarantees, API, command and architecture pages, `go doc` of the client and `--help`. It read none of the implementation. The page on failures did not exist yet.

```sh
go build -o bin/catena ./cmd/catena
go run ./cmd/promisecheck --binary bin/catena --seed 1 --duration 4m
go run ./cmd/promisecheck --cluster HOST:PORT,... --id-window 1h   # a running cluster; no faults
```

## How it checks

48 workers send random commits, reads, scans, `Update` functions and resolves through four Go clients (two spread their reads) and as JSON to any node. Some deadlines are too short for an answer. IDs are repeated at once, raced from several clients, and revisited at any age. Four partitions stay hot, and 160 are busy in turn. The cluster has five nodes of 128 MiB, six shards and an ID window of 12 s. The run ends with a kill of every process. Then every ID is resolved, every partition is read, and `catena verify` must pass.

The replies' versions name one order for each partition. The checker replays the applied writes in that order on its own model, and places each read, refusal and conflict at the earliest state that explains it and respects real time. If all fit, that order proves the history strictly serializable. I chose this over Porcupine because it needs no search, so it cannot time out; I did not build both. It is stricter than linearizability in one way: the versions must be the order.

In half of the partitions each write leaves a receipt key. That tells the fate of an expiring ID that has become too old, and shows any write that should not have run.

## The promises

| Promise | Check |
|---|---|
| Acknowledged writes survive f failures and a restart of everything | Replay, last reads and receipts. SIGKILL, SIGTERM and SIGSTOP of 1 to 4 nodes; crashes during repairs; blackouts, also during recovery |
| A lost or rolled-back disk is one failure | 1 or 2 node folders are emptied or put back to a copy from the same run: together, in turn, or in a blackout. Also one membership folder |
| Commits are all or nothing, serializable and in real-time order | Replay and placement |
| Each operation and condition does what the API says, with its reason and index | The model, for prefix deletes, moves, ranges, bounds, overflow and kinds too |
| Reads and scans see one linearizable snapshot, at the tail or spread | Each must equal the state at its version. `ScanAll` must equal one state during the call |
| A restarted or resumed replica serves nothing stale | The same, also through new clients that know only that node |
| `Update` is serializable; a run never sees half a transaction, and sees its own changes | The committed run's reads must hold just before it, and every other run's in one state |
| `Update` fails only if no run can commit; at most one does | Receipts, tags and Resolve |
| An ID takes effect once, from any client | One outcome and at most one reply without `replay`; a counter that most writes raise |
| The first outcome is replayed field for field, refusals too | All replies of an ID are compared, but for the message |
| Another body is invalid; a conflict or an invalid request leaves the ID free | Races of bodies on one ID; the limits check |
| Retryable, conflict and invalid had no effect | Each outcome needs a call that may have caused it |
| Resolve is final | A cancelled ID never applies, and nothing else cancels one |
| Named IDs stay; expiring ones stay for the window, and never run after it | IDs on both sides of the edge, with 1 s allowed for clocks |
| An ID from the future fails, and harms no later one | The limits check |
| Versions never repeat | Distinct within each partition |
| Limits; JSON's statuses, binary data and 64-bit numbers | Before the load: most limits from both sides |
| A shard carries on with f nodes down; healthy chains carry on without a membership quorum; a blackout ends with one node away | Writes and reads on 48 partitions must succeed within 30 s |
| Below `--min-copies` a shard waits | With one node alive, no new write is acknowledged |
| Nodes rejoin by themselves; `drain` works | The cluster must be whole within 90 s, and no process may exit by itself |
| Calls end, and a callback runs once | A call 90 s late or a second callback fails the run |

Tried once outside the checker, and as documented: exit codes 0, 2 to 4 and 6 to 9; `up` printing a dead child's command and bringing its data back; the quoting of `scan`; status 429; a second node on one folder.

**Not checked**

- That acknowledged writes are synced. A killed process keeps its page cache, and most runs used a RAM disk.
- The number of disks that hold a write during a repair, except by what survives.
- Stalled or corrupt disks and wrong server clocks, which need more than signals and folders. Cuts between clients and nodes.
- That a shard waits, rather than guesses, after more than f disks are lost.
- Certificate roles, placement by rack, backups, `accept-loss` and `replace-member`. That a rolling restart shows Go clients no error.
- Speeds, allocations, memory budgets, and how soon after its deadline a call returns.

## Does it find anything?

Unit tests plant 32 defects in a sound history, and each must be reported under the right promise. As a control on real processes, I put a whole cluster's folder back by a few seconds during a recording, which is beyond f. It reported 6,405 violations.

## Runs

All ran on 12 cores that were shared with other work, at load averages of about 100 to 230 when I looked. That made many calls time out. A seed fixes the choices but not the timing.

| Build | Seeds | Each | Calls | Result |
|---|---|---|---|---|
| Working tree near f892028 | 1, 3, 4 | 3 min | 794,650 | Passed. Four kinds of episode were added later |
| Working tree at 4cf2836 | 2, 5 | 3 min | 683,851 | Passed |
| 99afcbb | 6 (on a real disk), 7, 8 | 4 min | 808,598 | Passed |
| 99afcbb with `-race` | 9 | 2 min | 149,620 | Passed, with no race |
| Working tree at fc654b3 | 10 | 3 min | 468,076 | Passed |
| The same, `--cluster` over mutual TLS | 1 | 15 s | 52,218 | Passed |
| Working tree at 4cf2836, `--cluster`, 1,500 workers | 1 | 8 s | 86,173 | Passed |

A first run of seed 2 was void: the shell that started it exited while a node was stopped, so the kernel sent that node SIGHUP.

No run broke a promise. The documents left these open:

- A moved key takes the commit's version, and moving a key to itself is refused with `EXISTS`.
- One ID with and without `"update": true` is `ID_REUSED`, even with equal operations.
- `Update` can end with `ErrConflict` at its deadline.
- The message of a replayed refusal can differ: Resolve's lacks the key.
- An expiring ID is "from the future" only when it is over a minute ahead.

## After the last fixes

The same program, with `--duration 4m`, passed seed 21 at commit 2779bd0 (962,406 calls) and seed 22 at commit 443669b (934,789 calls). A million simulator seeds passed again at 80ad46d.

## Cold data, gRPC, cuts and destroyed disks

By aa93529 the product read single keys from disk with new code, stand-ins had no database, and the head answered before it applied. A second model extended the checker. It read the documents, the schema and the checker, and none of the implementation. No earlier check or episode was removed.

| Promise | Added check |
|---|---|
| All of the above, when the data is on disk | An archive of 4,480 partitions and about 640 MiB, so that a node holds about three times its memory. They are checked like the others. 23 more workers visit them at random and rewrite parts, so flushes and compactions go on. The audit reads each by gets and by a scan |
| The same, for expiring IDs in bulk | One worker sends 5,000 to one partition, and repeats them for 20 s. Whether they land under the store's `t` keys cannot be seen from outside |
| A read sees a write that was just answered | 30% of the answered single commits are read back at once, at the tail or spread |
| gRPC keeps the same promises | 12% of the calls that choose a route. It shares the JSON route's encoding of a request |
| Reads are never stale, and a shard carries on with f members cut off | A proxy in front of each process holds the bytes of chosen links. Up to f nodes are isolated while clients still ask them: alone, with the membership leader, or until all other nodes are killed. Random links are cut one way |
| Writes during a repair are on f+1 disks | One member of a chain is killed. Then the disks of the other two are emptied or rolled back, so the newest writes are only on a stand-in |
| `destroyed` ends a shard's wait; a removed node can join with an empty folder | 1 or 2 disks are lost, declared and removed. Also 2 are lost in a blackout and declared, and every shard must serve before they return |

Before the faults, 40 gets, 40 conditions and 40 look-ups of IDs go to the archive one at a time. In the runs below, 37 to 40, 37 to 40 and 30 to 35 of them raised `catena_disk_reads_total`. As a control, with nodes of 8 GiB and an archive of 256 MiB no get did, and the run failed as proving too little.

These ran on four cores and a RAM disk, mostly two at once.

| Build | Seed | Duration | Calls | Result |
|---|---|---|---|---|
| aa93529, with the checker as it was before | 31 | 3 min | 788,909 | Passed |
| aa93529 | 32 | 2 min | 714,256 | Passed |
| aa93529 | 33 | 4 min | 877,759 | Passed |
| aa93529, `--no-cuts` | 34 | 4 min | 1,110,252 | Passed |
| aa93529 | 35 | 4 min | 1,060,489 | Passed |
| aa93529 | 36 | 4 min | 1,135,372 | Passed |
| aa93529 | 37 | 4 min | 1,032,177 | Passed |
| aa93529 with `-race`, `--archive 320 --workers 24` | 38 | 3 min | 267,685 | Passed, with no race |
| aa93529 | 39 | 3 min | 1,225,315 | Passed |
| aa93529, `--cluster` over mutual TLS | 1 | 10 s | 35,235 | Passed |
| a5fc9cb | 40 | 2 min | 873,381 | Passed |

Seeds 32 to 39 had 52 cuts and 27 disks declared destroyed. Up to seed 34, the episode with a stand-in drew any three nodes, which were not always a chain.

## Large values, idle links and bursts

By b48d96b large writes waited in one line for each node, idle links beat more rarely, and the client followed the map shard by shard. A third model extended the checker, and read none of the implementation. The additions are flags, so a run without them has the same calls and faults as before.

| Flag | Added check |
|---|---|
| `--large N` | N more workers put, move, delete and read values of 256 KiB to 4 MiB in 24 partitions, by every route. One ID is raced and resolved while its write may be waiting. The same model judges them. Wherever every shard must serve, and after the last fault, 48 writes of 1.5 MiB must succeed within 30 s |
| `--lull D` | No calls begin for D before each episode, and for 0.5 to 2 s into it |
| `--burst N` | Before the faults, a new client sends 20 bursts of N asynchronous commits to one shard, 0.4 s apart. Each must apply once |
| Always | The peak resident memory of each run of a node is reported. At first it could not fail the check; now it does |

All ran at b48d96b for 4 minutes, on ten cores and a RAM disk, mostly two at once. Seeds 101 and 102 used the earlier checker and a build with cgo; the others used a build without, as releases are.

| Seed | Flags | Calls | Large writes answered as applied | Highest peak, of 128 MiB | Result |
|---|---|---|---|---|---|
| 101 | | 1,649,286 | | 115, sampled | Passed |
| 102 | `--workers 4 --pause 1s` | 134,591 | | 128, sampled | Passed |
| 103 | `--large 4 --burst 5000` | 860,614 | 1,879 | **180** | Passed |
| 104 | `--workers 12 --pause 100ms --lull 3s --archive 16 --burst 5000` | 151,003 | | 119 | Passed |
| 105 | `--large 12 --workers 24 --archive 16` | 401,856 | 4,353 | **192** | Passed |
| 106 | `--large 1 --workers 12 --pause 100ms --lull 3s --archive 16` | 168,676 | 189 | **138** | Passed |
| 107 | `--burst 5000` | 1,503,477 | | 114 | Passed |
| 113 | `--workers 4 --pause 200ms --lull 5s --archive 16 --burst 7000` | 116,227 | | 118 | Passed |
| 114 | `--large 6` | 730,691 | 2,459 | **177** | Passed |

- **One memory budget does not cover a small node with large values.** With 4 to 12 large workers, about three in four runs of a node passed it. One worker was enough for 4 of 97.
- **Four runs that sized `--burst` failed.** Seeds 109 to 112 sent 10,000 or 15,000 calls, two of them with the client from before d6406d3, and part of the first burst was turned away. The flag asked too much: with six shards a new client's queue holds about 1 MiB, or 8,000 such calls, which is within what the API reference says. In a separate trial, bursts of 30,000 every 0.4 s lost calls only from the first. Bursts of 10,000 or 14,000 a second apart lost up to 15% of some later ones too.
- **The burst check has caught nothing.** The client from before d6406d3, which took regular bursts for an overload, passed it with 5,000 calls (seed 108, 1 s of faults).
- On a calm, idle cluster, every shard served 247 to 283 ms after a node froze (five trials). Amid other faults, that took 0.3 to 1.3 s after one node was cut off.
- Without faults, four writers of large values raised the p99 of small commits from 3 to 49 ms on nodes of 128 MiB (one trial of 8 s, beside another run).

## After the fixes for damaged blocks

A fourth model listed the promises again, and ran the checker at 5ce157d without cgo, for 4 minutes a seed, on eight cores and a RAM disk, two at once.

| Seed | Flags | Calls | Highest peak, of 128 MiB | Result |
|---|---|---|---|---|
| 202 | `--large 4` | 590,540 | **177** | Passed |
| 204 | `--burst 7000` | 1,184,390 | 117 | Passed |
| 206 | | 1,157,446 | 115 | Passed |
| 207 | | 878,931 | 115 | Passed |
| 208 | `--lull 5s` | 509,006 | 114 | Passed |
| 209 | `--large 2 --lull 3s` | 521,112 | **164** | Passed |

- Seeds 201, 203 and 205 never started, since a run of the tests held their port.
- On a cluster of its own, under recorded load, it upgraded from de290b1 twice, stopped nodes 14 times during a compaction, and flipped bits in large values six times. No answer was wrong, and only the damaged replicas were rebuilt.
- `catena verify` printed only that the replicas agreed, after one had met damage and been rebuilt. It now says why it repeated a comparison.

## Full disks, damaged files and rebuilds

A fifth model listed the promises of the release after 0.2.0, and extended the checker from the documents. It read the implementation only after it had reproduced the violation below, and only the recovery and its tests.

| Promise | Added check |
|---|---|
| `DISK_FULL` is retryable, has no effect, follows the look-up of the ID and leaves the ID free | The model, for every call. IDs that were turned away are used again once there is room, half of them with another body |
| Reads, replays, deletes, Resolve, failovers and restarts go on when data fills the disks; deleting it lets writes resume | `--disk`: each is demanded on 48 partitions, before and after a crash, a freeze or a blackout |
| A full member is replaced; nodes start on disks that another program has filled | One disk is filled, or all. In a third episode the reserve is taken too, and only right answers are demanded |
| No time stands in for a late node | Two members come back from old or empty folders, and the third 35 to 47 s later. It was at most 12 s, which the old grace of 30 s would have passed |
| Running nodes serve while the service is lost or old; a rebuild keeps data and IDs, and clients carry on | The members' folders are emptied or rolled back: under running nodes, in a blackout during a repair with `--stopped` nodes, with `--destroyed` ones, and beside a rolled-back node |
| A damaged file is one failure, and never gives an older answer | One file on each of 1 or 2 stopped nodes is flipped, cut, removed or put back, also in a blackout. `verify` must then pass |
| Values of 4 KiB or more stay right while they are collected | `--saves`. In a trial of 60 s a node flushed 7,849 of them, about 240 MB, and its databases ended at 50 MB |
| Scans are right after many deletes; `ScanAll` is one snapshot, and conflicts only if its range was written | `--crowds`. Before, no `ScanAll` under load had a second page |
| `null` is an error that names the field, and leaves the ID free | The limits check |

**Still not checked here:** unreadable blocks, damage to a member's files, dark members, new addresses, seeds of another cluster, `import`, backups on a full disk, limits on open files, DNS and certificates. That a shard waits beyond f. That space is back within two minutes on a disk that is not full.

### What it found

**A rebuild lost an acknowledged write after one failure.** Reading the documents side by side showed it: the guarantees count a rolled-back disk as one failure, and the page on rebuilds listed an exception. On real processes: put `old` on A, B, C, and copy A's folder. Kill B and C, and put `new` on A, D, E. Kill everything, empty the members' folders, start A from the copy with B and C, and rebuild with `--stopped D,E`. Reads gave `old`. At 5acadb1, D and E erased their copies when they returned; by 4166e2a they kept them under an alarm. The shard now waits, and reads give `new`. [The rebuild's journal](membership-rebuild.md#when-to-vouch) has the rule. The checker's episode for this fails on the build before the fix, and passes after it.

**The checker was wrong once.** Seed 304 reported a `ScanAll` that ended with `ErrConflict`, which the API reference allows. The model had taken it for the failure of a caller's guard. It now demands a write to the range during the call, and the saved history of 610,514 calls passes. The error said "starved by writers" after a single run that had met the deadline.

Four statements of the guarantees were untrue, and are corrected: that only a full disk ends a call early; that addresses of different clusters are always an error; that deletes and Resolve always go on when a disk is full (seed 305 had 1,411 Resolves turned away); and that running nodes keep serving without the service, which holds only for healthy chains.

As a control, `Scan` in the place of `ScanAll` gave 92 violations in 60 s.

### Runs

On 16 shared cores and a RAM disk, mostly three at once.

| Build | Seed | Flags | Minutes | Calls | Result |
|---|---|---|---|---|---|
| 5acadb1, with the checker as it was | 301 | | 3 | 1,190,781 | Passed |
| 5acadb1 | 302 | `--folders --archive 64` | 4 | 908,081 | Passed |
| | 303 | `--disk 400` | 3 | 659,727 | Passed |
| | 304 | `--large 4 --archive 256` | 4 | 610,514 | The checker's error above |
| | 305 | `--disk 400` | 4 | 1,186,898 | Passed |
| | 306 | | 4 | 986,791 | Passed |
| | 307 | `--folders --large 3 --archive 64` | 4 | 825,439 | Passed |
| Working tree near 4166e2a | 308 | `--disk 400 --large 1` | 3 | 561,667 | Passed |
| f4bf878, with the fix | 311 | | 4 | 689,369 | Passed |
| | 312 | `--folders --large 3 --archive 64` | 4 | 614,915 | Passed |
| | 313 | `--disk 400` | 4 | 708,704 | Passed |
| ca1f4ff | 331 | | 4 | 813,821 | Passed |
| | 332 | `--folders --large 3 --archive 64` | 3 | 403,562 | Passed |
| | 333 | `--disk 400` | 3 | 550,321 | Passed |

With a run of 100 s of the new rebuild episode alone, these had 49 rebuilds, 75 damaged files, 6 late nodes, 24 times that data filled every shard, 728,068 answers of `DISK_FULL` and 3,253 scans of several pages. Writes resumed at most 17 s after the deletes. With `--large`, nodes of 128 MiB peaked at 131 to 148 MiB, and without at 115.

## Racks, forced recoveries, streams and drafts

A sixth model compared the requirements and the guarantees after 0.3.0 with the tables above. The requirements' five promises were covered, but for syncs. It wrote the checks from the documents, and read the implementation only to explain a failure or to plant one.

| Promise | Check | On d587147 |
|---|---|---|
| One rack of three acknowledges nothing, and one node of a second is enough | `--three-racks`: the other racks die in two steps. Then one node returns, or the lone rack's two disks are emptied | A write was acknowledged |
| After a forced recovery no version repeats, and a version or range guard that saw a lost write fails | Before the record, `recover --without`, `destroyed`, `accept-loss` and a rebuild each lose writes. The same values are written again, and every old guard is tried after each | A version came twice, in 3 of 3 seeds |
| A copy that was left out is kept | The absent node returns and restarts. The status must name it, and its files must still have the lost saves | Not reached |
| Only an applied write or an answered read is a success | Every JSON and gRPC reply's status already had to fit its outcome. Now also each answer of a batch or a stream, and the command's exit codes | Not run |
| `spend` never mints; empty prefixes, keys, IDs and commits are invalid, and leave the ID free | By Go, JSON, gRPC, a batch and a stream; empty prefixes by Go, JSON and the command. Under load, prices up to the largest number | The command has no `spend` |
| A call in a batch or a stream keeps all promises, and gets its own answer, once | About 8% of a run's calls. The workers share one stream to each node | No such calls |
| Values in drafts survive | `--saves` draws sizes around 32 KiB, damage favours drafts, and `--crashes` makes only crashes | No drafts |
| Acknowledged writes are synced, saves too | `torture power-loss --kestrel`: 12 cuts with three replicas and 12 with one, some torn and some during a recovery. No node may find damage | |
| A stalled database does not stop a shard | Signals and folders cannot stall one. It stays with `torture disk-stall --trial erasing` | |

As a control, a build that did not sync its drafts had all 15 databases damaged by the first cut of the short `power-loss --kestrel`.

**Still not checked here:** wrong clocks, a pinned cluster ID, a rollback of the members that nothing can detect, and the list of the last section. JSON batches get two fixed calls only.

### What it found

No run broke a guarantee.

**A move to a small disk never ended.** A node sets room aside for a second copy of its largest shard, and the planner counted a new copy once. So a shard of 200 MB seemed to fit on 400 MiB, filled the disk, was taken off, and was sent again. On real processes that was 58 snapshots and 116 epochs in 15 s, and 51 snapshots at d587147. Since 51e45f3 the planner counts the merge too, and there were none. An error of the checker led to it: putting a folder back had moved four nodes off their small disks.

**Each `accept-loss` began the shard's recovery anew.** Given every 0.4 s, it was accepted over 200 times, and the shards stayed down for 90 s. Given once, it takes about a second. Now only the first call seals the shard. The simulator had missed it because its operator never repeated the call, and now it does. `recover --without` and `destroyed` never had the fault, and one test holds all three to the time and the epoch of a single call.

**The checker was wrong in four more ways,** all in the forced recoveries:

- It took a new leader's first status, which shows the old chains, for the end of the recovery. The older episode with an absent node had the same race.
- It demanded service after a rebuild although a chain had changed since the copy. The folders then prove the loss, and the shard rightly waits for `accept-loss`.
- It did not allow for a chain that moved off the chosen nodes, so that nothing was lost.
- It demanded a conflict where the guarantees say unknown, and then repeated a `Txn` that stays in doubt. It now resolves the ID.

### Runs

On 16 shared cores and a RAM disk, two at once, at load averages of 20 to 70. Dead files are reused from cdce0f3 on, and drafts pass the page cache from eecd529 on.

| Build | Seed | Flags | Minutes | Calls | Result |
|---|---|---|---|---|---|
| ebcfaaf, with the checker as it was | 401 | `--saves 16 --large 3 --archive 64` | 3 | 454,182 | Passed |
| | 402 | `--disk 400 --saves 12 --large 1` | 3 | 502,197 | Passed |
| ebcfaaf | 403 | `--three-racks --archive 16` | 0.7 | 224,010 | Passed, once it no longer repeated `accept-loss` |
| cdce0f3 | 405 | `--no-forced --crashes --three-racks --saves 24 --large 2 --archive 64` | 3 | 465,741 | Passed |
| | 406 | `--disk 400 --saves 16 --large 1` | 3 | 508,605 | Passed |
| eecd529 | 404 | As 405, with the forced recoveries | 3 | 469,523 | Passed, after three starts that met the checker's errors |
| | 407 | `--no-forced --folders --saves 16 --large 2 --archive 64` | 3 | 557,243 | Passed |
| 8f2a1b8 | 408 | As 406, with the forced recoveries | | | Void: the nodes left their disks. It showed the endless move |
| 72b22db | 409 | As 406 | 3 | 710,669 | Passed |
| 51e45f3 | 410 | `--saves 12` | 3 | 827,610 | Passed |
| | 411 | As 406 | 2 | 371,656 | Passed |

From seed 404 on, each run had 7,000 to 21,000 applied answers for writes of 32 KiB or more. With `--large`, nodes of 128 MiB peaked at 125 to 140 MiB.

`power-loss --kestrel` passed at ebcfaaf with seed 1 and at f86331c with seed 2, at 10,000 trades/s. Every shard took writes within 2.6 s of the restart. `disk-stall --trial erasing` passed at 51e45f3.

To repeat the check, in about 11 minutes:

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/catena ./cmd/promisecheck ./cmd/torture
check="bin/promisecheck --binary bin/catena --dir /dev/shm/promisecheck"
saves="--no-forced --saves 16 --large 2 --archive 64"
( $check --port 19100 --seed 421 --duration 3m --saves 12 &&
  $check --port 19100 --seed 422 --duration 3m --folders $saves ) > first.out 2>&1 & first=$!
( $check --port 19200 --seed 423 --duration 150s --crashes --three-racks $saves &&
  unshare -Urm $check --port 19200 --seed 424 --duration 2m --disk 400 --saves 16 --large 1 &&
  bin/torture power-loss --kestrel --seed 3 --out /dev/shm/torture --first-port 20000 ) > second.out 2>&1 & second=$!
wait $first; echo "first: $?"; wait $second; echo "second: $?"
```

## The last fixes, and both ways of writing saves

Drafts now need `--write-once`, so the default path had not been checked in its present form. These are the commands above at commit 0685073, all side by side on 32 shared cores, at load averages of up to 100. Each ran once.

| Run | Calls | Result | Highest memory of a node, MiB |
|---|---|---|---|
| Seed 421 | 768,166 | Passed | 119 of 128 |
| Seed 422, `--folders` | 497,437 | Passed | 139 |
| Seed 423, `--crashes --three-racks` | 390,928 | Passed | 128 |
| The same with `CATENA_WRITE_ONCE=true` | 374,487 | Passed | 141 |
| Seed 424, `--disk 400` | 365,436 | Passed | 128 |
| `power-loss --trial saves`, on the real disk | 21,863 | Passed | 224 of 256 |
| `power-loss --trial saves-write-once`, on the real disk | 22,685 | Passed | 222 |
| `power-loss --kestrel --seed 3`: three replicas and one, each both ways | 214,462 | All four passed | 230 |

The runs that went past 128 MiB have `--large`, for which the budget is not promised. The variable does reach the checker's nodes: in two runs of 20 s at d2e31de, they had up to 87 drafts with it, and none without.

**The upgrade,** at d2e31de. Builds of d587147 and of 659e095 each made a cluster of five nodes, with 4,000 saves of 52 KB, counters and 61,000 request IDs. Each cluster was killed twice with `kill -9`, the second time after a backup and 400 more saves. The new build opened both sets of folders, and restored both backups into another number of nodes and shards. Every export was equal, as were the versions of the saves and their counters. A hundred named IDs replayed their outcomes, 14 refusals among them, and `verify` passed.

The `bench trade` of d587147 then ran against the new servers, and passed every audit. It had no error through the Go client, with named IDs, retries, refusals and `Update`, nor with applied trades over gRPC and JSON. Over those two it counts a refusal as an error, which is the change of statuses that the changelog's first two upgrade steps are for.

## Fair shares, the ledger and freezes

The checker is now the package `internal/check/promises`. It starts its servers with the launcher of `catena up`, and a test keeps all its other files to the public client and the schema. A seventh model compared the guarantees with the tables above. The requirements' five promises are unchanged.

| Promise | Added check |
|---|---|
| Calls that pass each other in a backlog, or wait for credit or memory, keep all promises | `--hogs`: 500 small writes, 100 saves or 24 scans of a megabyte go to one partition at once. The same model judges them |
| A scan or a range guard that runs in slices sees one state | A write into the range follows right behind a commit with up to 16 guards on 10,000 keys or a megabyte, or races it by another route |
| Nothing is applied, refused or cancelled between the return of `freeze` and the call of `thaw` | Both commands are in the history. No ID gets its fate within a freeze, and all calls in it see one state, so a write that was in doubt cannot land either |
| A freeze outlasts every failure that loses no write, and reads go on | `--freezes`: any episode can run in a frozen cluster, also a rebuild or a full disk. Half of the commands meet a crash. A thaw is killed on its way to paused nodes, and must not undo the next freeze |
| `FROZEN` comes only during a freeze, leaves the ID free, and never hides an outcome | The model, for every call |
| Saves in drafts survive crashes | As before, but a run now fails unless the metrics show drafts. Only `torture power-loss` tears writes |
| The ledger returns to zero | After the faults the calls stop, and each account of each node must be seen empty |
| A node keeps to `--memory` | Without `--large`, a higher peak now fails the run |

Eight more planted defects test the rules for freezes. As a control, a head that let writes into a held range **passed** the first version, whose race was left to chance: 11 wide guards applied in 25 s, and none was overtaken. With the write right behind the guard, the same seed reported it twice.

**Still not checked here:** the waits of a quiet partition, clients that never read, `--await-restore` and the cut-over, all of which have tests of their own; and the lists above.

### What it found

No history broke a guarantee.

**Background work starved on a saturated host.** In seed 501 a `verify` had not ended after 90 s. [Each yield of a core cost a time slice](background-work.md#small-bursts-and-giving-up-the-core), so checksums ran at a fraction of their need. Copies for a repair give way by the same code. After the fix that whole episode took 33 s, on a host that was less busy.

**A thaw took 20.6 s with two nodes paused,** although their shards had new heads within a second. It waited 10 s for each old head, and then once more, since its status was old. The cluster was half frozen meanwhile. Now a call to a head ends when the status names another.

**The checker was wrong twice.** It demanded an empty ledger while its own gRPC streams were open, each of which rightly holds 16 KiB; it now closes them first. And `--disk` failed with a relative `--dir`.

### Runs

On 15 shared cores and a RAM disk, two at once, at load averages of 45 to 260. "Large" is `--no-forced --saves 16 --large 2 --archive 64`.

| Build | Seed | Flags | Calls | Result |
|---|---|---|---|---|
| e9a8583, with the checker as it was | 501 | `--saves 12` | | The slow `verify` |
| | 502 | `--folders`, large | 288,047 | Passed |
| | 503 | `--crashes --three-racks`, large | 405,405 | Passed |
| | 504 | `--disk 400 --saves 16 --large 1` | 321,089 | Passed |
| Near 183f3d5 | 501 | `--saves 12` | | The checker's error with streams |
| | 505 | `--crashes --hogs 2 --large 2`, 20 s | 126,706 | Passed |
| | 5 | `torture power-loss --trial saves`; `--kestrel` | 24,396; 71,629 | Passed |
| The freeze before it landed | 506 | `--freezes 200` | 551,863 | Passed, with 10 freezes |
| | 507 | `--disk 400 --saves 16 --large 1` | 275,141 | Passed |
| | 501 | `--saves 12` | 478,884 | Passed |
| 0321be6 | 512 | `--folders`, large | 307,464 | Passed. It drew no freeze, so a run now begins with one |
| | 513 | `--crashes --three-racks --freezes 100 --hogs 2`, large | 384,215 | Passed. One run of a node peaked at 131 MiB of 128 |
| 8d4b5f4 | 521 | `--saves 12` | 521,058 | Passed |
| | 522 | `--folders`, large | 476,696 | Passed |
| | 523 | `--crashes --three-racks --freezes 50 --hogs 2`, large | 327,059 | Passed |
| | 524 | `--disk 400 --saves 16 --large 1` | 393,334 | Passed |
| | 521 | `torture power-loss --trial saves`; `--kestrel` | 23,008; 87,313 | Passed |

The six runs at 8d4b5f4 took 11 minutes together. They had 12 freezes, and no node of the checker passed its budget.

## Restores, and IDs that end

An eighth model wrote `--restores` from the pages on the archive, backups and the feed. It had by then read the latest changes to times, IDs and promotions, in order to aim at them.

| Promise | Added check |
|---|---|
| A restore to a time is a state that the cluster had | Each partition, with versions and receipts, is a position of its timeline. It has all that was answered or read before the time, and nothing that was sent after it. The time is inside a commit over several partitions, often a slow one |
| No commit is half there, or lacks one that came before it | All bits of a commit or none, every write that a present one saw, and each token once |
| IDs replay, refusals and cancellations too | Peeks at the IDs of each partition's 12 calls nearest to the time |
| A standby without its archive has the state of the time that it prints | The same checks. It is promoted while it catches up, and its command goes on afterwards |
| A switch-over loses nothing | The same, after a freeze |
| One partition goes back whole and at once, with new versions | A writer and a reader go on meanwhile. Each read is the old state or the new, and never the old one again. Copies of it and of its partner agree on every trade |
| The rules for undone IDs, and their list | Every ID is sent again: named, expiring, as a home, as a guest, refused and cancelled |
| One call with `KeptFor` applies once | Attempts go on after its second is over, from clocks that are up to 3 s off |

A restored state is not judged as a read. A write gets its time before it has committed, so a later read may rightly lack what the restore has. Times may be 2 ms off, or 525 ms beside clocks that are 700 ms off.

Unit tests plant 47 faults. Two controls ran on real processes. One build dropped decisions and refusals from a replay, dated entries 100 ms early and forgot no undone ID: 857 violations, of the promises for all four. It also let reads pass the partition's lock, which showed nothing; I suppose that the lock stops them as a hold too. A build that opened the partition between its steps gave 8.

**Not checked:** a store in place of a folder, pruning, keys that expire in a restore, and a whole restore to a time at which a partition is closed. `TestRestoresHaveTheStateOfTheirTime` runs `--restores` with no faults in the archived cluster, in half a minute.

### What it found

Both bugs were found by reading, and then shown on real processes: [Resolve refused every ID with an end](bugs/resolve-of-an-id-that-ends.md), and [partitions of one time had half of a trade](bugs/half-a-trade-in-restored-partitions.md). The checks for them came afterwards.

Two scripts, which were not kept, found nothing wrong:

- **Losses after moves,** in 8 rounds with TLS. Two to four of five folders went back to before one or two reshards, and a fifth node was away. It returned twice, and nothing was lost. Otherwise `recover`, `destroyed`, `accept-loss` or a rebuild went on without it. No version repeated, each ID agreed with its key, a limited certificate got no outcome of another's guest, and the archive restored the new state.
- **Promotion without the archive,** in 6 rounds on 3 nodes and 12 shards, half of them after a kill of all nodes. Three commands were paused, killed and resumed together. Each export equalled that of a restore to the printed time. One command that lost the race said that the shards cannot come to one time, while another opened them.

### Runs

All had TLS, and ran two at once on three shared cores and a RAM disk.

| Build | Seed | Flags | Calls | Result |
|---|---|---|---|---|
| 1d3ff8f0 | 901 | | 353,797 | Passed |
| | 902 | `--moves` | 336,157 | Passed |
| | 903 | `--clocks` | 499,113 | Passed |
| | 904 | `--steps` | 400,081 | Passed |
| | 905 | `--restores --crashes` | 66,503 | Passed |
| Near 0c860a1b | 906 | `--restores --moves --clocks` | | The checker's error: it overlooked a restored write that had changed nothing |
| 33cb74ca | 907 | `--restores --steps` | 169,391 | Passed |
| | 908 | `--restores --moves --clocks` | 133,915 | Passed |
| | 909 | `--restores --folders` | 120,104 | Passed |
| | 911 | `--restores --crashes` | 93,695 | Passed |
| | 913 | `--restores --clocks` | 139,724 | Passed |
| | 915 | `--restores --large 1` | | **Failed:** with two nodes down, the 48 large writes took over 30 s. Its history was not judged |
| | 915 | The same, with no run beside it | 241,412 | Passed. Those writes took about 8 s |
| | 916 | `--restores --moves --steps` | 102,674 | Passed |
| | 917 | `--restores --from` 70dad0d, without TLS | 336,425 | Passed |
| 64ceeb28 | 921 | | 104,079 | Passed |
| | 922 | `--moves` | 157,175 | Passed |
| | 923 | `--clocks` | 100,502 | Passed |
| | 924 | `--steps` | 109,417 | Passed |
| | 925 | `--restores` | 238,389 | Passed |

I take the first run of seed 915 for a lack of CPU: many calls timed out before any fault, and a node later waited 0.95 s for a core.

Twelve more rounds of promotions gave equal exports. In one other round no command printed a time, and a new one said that the restore had finished. It seems that the killed command had opened the standby. A repeat does not tell the time, so that round was not compared.

## TypeScript, gzip and the audit

A ninth model compared the guarantees and the pages on security and TypeScript with the tables above. It had read the code that it aimed at.

| Promise | Added check |
|---|---|
| The TypeScript client keeps every promise of the Go client | `--typescript`: a relay in Node.js makes 15% of the routed calls and a quarter of the updates of one partition. The same model judges them, with each run's reads of its own changes |
| Compression changes no request or answer | JSON, gRPC, batches and streams are sent in gzip. Each run first reads an answer that shrinks and one that does not |
| The audit names whoever clears a partition or gives a command | Each clear of one partition that was answered as newly applied, and each freeze and thaw, needs its line, with the caller's certificate. Lines are written in the background, so a kill or a pause within a second excuses one |

As a control, a head logged no clears, and a TypeScript run saw its spends as gains. That gave 31 and 2 violations. The check of restores [had a hole](changed-tests.md#the-weaker-tests-once-more), which is closed, and a test runs it on a cluster again.

**Not checked:** the feed, `scanAll` and updates of several partitions in TypeScript; the audit's lines for other commands; and, but for the scripts below, `half-applied`, `forget-ids` and keys that expire in restores.

### What it found

Scripts, which were not kept, ran real processes with TLS. Each part of a trade left a receipt, so they knew which commits were whole. None found a loss.

| Aim | Faults | Result |
|---|---|---|
| `restore --partition`: six realms at 40 times, and twice in place | Pauses and kills of two nodes, blackouts, freezes, 15 moves; the command killed | Every trade whole and of its time, and the undone ones listed. A second restore lists those again that the first has undone |
| `half-applied` without the feed, after a loss | An old or empty disk; twice; in a freeze; before a move | Exactly the 1,725 to 3,483 split commits |
| The same, with no loss | A restore; `--since` inside an outage; an ID used again | **It named whole commits as split** in all three. Fixed in b892fe04 |
| Keys written past their deadline | Kills, blackouts, freezes, no service, moves, imports, restores | **Scans showed those of guests,** and gets too for a whole freeze. Fixed in b892fe04 |
| 240,000 overdue keys, for scans, exports and 0.5.0's client | A dead head, a blackout, a thaw, a move | **The first reads after an outage showed keys that fell due in it.** Fixed in 26263699 |
| Reads of five partitions on exhausted disks | Disks that flap, pauses, kills, a freeze | 10,000 reads, none stale or with half a trade |
| `forget-ids`, or all clocks jumping by 20 s | Pauses, kills, moves | 45,000 calls, none doubled. With `forget-ids` running all the time, 639 of 22,600 ended as too old |
| Three promotions at once, and repeats | A kill, a blackout, a move | One time in each of five rounds |

**Shards moved without end** under a short `--stand-in-grace`, which also set the span of their weights. Seed 1005 and the outside checker's `flood-storm` never became whole. I first suspected the seats, but a build without failed alike, and release 0.5.0 was whole in 13 s. Waiting for a steady load (cbaf23f6) did not help. A fixed span of 150 s did (87a145d9).

**Neither checker's nodes take [seats](seats.md):** a build that only made them count as busy pinned no thread. So a throwaway build drew their number anew four times a second. It passed seed 1006, and the outside checker's `crowd`, `chaos-tls`, `chaos-saves`, `long-stalls-busy`, `freeze-storm`, `storm` and, after that fix, `flood-storm`.

**The checker was wrong once,** in seed 1004. A TypeScript run sees its own overflowing add as a number beyond 64 bits, which the checker could not read. That run's commit is refused.

Seeds 1001 to 1003 passed, and at 87a145d9 so did 1007 (`--folders --large 1`), 1008 (`--disk 400`) and 1009 (`--from` 70dad0d, without TLS).

### At 6dc6b9e8

All had `--tls` and `--typescript`, and ran beside another check on three cores and a RAM disk.

| Seed | Flags | Calls | Result |
|---|---|---|---|
| 1021 | 120 s | 245,622 | Passed |
| 1022 | `--moves`, 120 s | | **Failed:** not whole 90 s after two disks were destroyed. Its history was not judged |
| 1023 | `--clocks --archive 16`, 90 s | 433,551 | Passed |
| 1024 | `--steps --archive 16`, 90 s | 236,359 | Passed |
| 1025 | `--restores --archive 16`, 90 s | 311,607 | Passed |
| 1026 | `--moves --archive 16`, 90 s | 453,745 | Passed |

In seed 1022 the copies went on, and the cluster was whole some minutes later. An unharmed node waited 0.76 s for a core. I take it for a lack of CPU, which is not proven. The later runs had less idle data so that they would end in time.

The outside checker passed 20 scenarios of 30 s, with seed 1: `mixed`, `backup`, `storm`, `blackout`, `flood-storm`, `chaos-tls`, `saves`, `scans`, `rebuild`, `without`, `damage`, `full`, `net-racks`, `switches`, `freeze`, `export`, `odd`, `eager`, `left-out-versions` and `stalled-database`.

Seed 1022 then ran alone. Its moves were still slow, and I stopped it after six minutes with no verdict. After f2772240, which changed what a joiner copies, only `mixed` and `join` ran, for 15 s. Both passed.

Another model tester repeated all five modes at 04217164, for 120 s each, with TLS and the default idle data. Plain, `--clocks` and `--steps` passed.
**`--moves` (seed 1022) and `--restores` (seed 1035) failed, on memory alone:** nodes of 128 MiB reached 134.8 and 130.1, in 5 of their 131 runs. The first run of seed 1022 had reached 133.9 too.
The cause was [found later](memory.md#the-parts-added-up-to-more-than-the-whole). The cluster was whole in time, and no history had a loss or a wrong answer.

That tester found the relay's fix slightly looser: it would hide an error of a multiple of 2^64 in what a run sees of a new counter. Committed values are still exact. It is [as strict again](changed-tests.md) since c57a574b.

## Aimed at the last mechanisms

A tenth model read each of these changes, and then ran real processes with TLS on three shared cores. Trades left receipts, and readers at any replica watched for stale answers and half trades. The scripts were not kept. None found a loss or a wrong answer.

| Aim | Faults | Result |
|---|---|---|
| Entries are resent once for each loss | A minute of resets and cuts, with delays of up to 700 ms, saves of 4 MiB, restarts and a freeze | Every shard served within 0.7 s of each round's end |
| Copies pause for a queue | 300 MiB through a port of 200 Mbit/s; one that flaps, or has 1 Mbit/s at first; one that readers fill | Whole after 19 s, at most 20 s, and 39 s. Lasting delays were not tried, since this kernel cannot add any |
| A joiner prefers a snapshot | A freeze; sources that are stalled or exhausted; new epochs | **[A wait with no bound](bugs/stand-in-replays-the-whole-log.md),** now fixed |
| Clients and nodes gather packets | 400 callers; slow syncs with pauses, kills, resets, a freeze and full disks | Every call ended, at most 223 ms after its deadline |
| A bulk load excuses waits | A pause, a cut and a stalled disk amid writes of 2 MiB | Small calls waited at most 0.2, 0.06 and 2.1 s |
| `catena wait` passes a benched node | One of 50 nodes is slow, and then paused, killed or restarted | It waited in those three cases. It does pass a benched node whose disk stalls |
| A forgotten ID leaves a mark | Undated JSON calls are sent three times beside 221 `forget-ids`, with moves, blackouts, freezes and full disks | None doubled, and no first attempt was too old |
| A restore lists only what it undoes | 30 restores of one partition to random earlier times, some killed, with moves and blackouts | Each list was exactly what had stood before and was gone after |
| A call passes a held credit | One slow disk after another; kills, moves, a freeze, losses of power | Whoever saw a credit's commit saw each call that had passed it. Without the vote's recall, 2,469 of 92,830 looks did not |
| Ended turns and freed chunks are reused | Builds that overwrite them at once, and panic on an ended turn | The checker passed seeds 1101 and 1102 |
| Shards leave full disks | Full, exhausted, and exhausted in a freeze; deletes, kills and a pause meanwhile | Three nodes drained in 13 to 29 s, and all 7,000 values were right |
| Moves begin beside a silent head | Pauses, kills, cuts, stalls, blackouts | Seven reshards ended, with every trade whole |

Seed 1103 (`--disk 400 --saves 16 --large 1`) first **failed as proving too little:** beside two other clusters it did not fill the disks in 90 s. Alone it passed.

### At d35c4129

The promise checker ran for 120 s with `--tls`, `--typescript` and the default idle data, on three cores and a RAM disk. Each is a first run.

| Seed | Flag | Calls | Highest peak, of 128 MiB | Result |
|---|---|---|---|---|
| 1022 | `--moves` | 532,722 | 111.6 | Passed |
| 1035 | `--restores` | 848,195 | 113.9 | Passed |
| 1034 | `--steps` | 366,006 | 111.6 | Passed |
| 1033 | `--clocks` | 325,546 | 110.8 | Passed |
| 1031 | | 351,077 | 111.4 | Passed |

The outside checker passed the same 20 scenarios as at 6dc6b9e8. Of 135 scripts for earlier bugs, 130 hold, the two on memory among them. The other five hold only as mended copies, as before.

The scripts on marks, lists and leaving full disks passed again. **The one with 400 callers failed once:** 1.5 s after exhausted disks had their space back, its next write was still turned away as `DISK_FULL`. Its audit passed. The manual says that a node notices within a second. In five more rounds the last refusals came after 0.4, 2.6, 3.1, 2.8 and 0.6 s. It is not new: 04217164 had one after 2.5 s, and calls that timed out in two rounds. The cause is not known. The disks were simulated, and the script had deleted their reserves.

The requirements' five promises are all in the tables above. Those that are new have no check in either checker: marks of forgotten IDs, lists after several restores, and leaving full disks. Only the scripts and the project's tests cover them.

Three promises are narrower than they were:

- The memory budget holds for data of up to 200 times its size. It was for any amount, with a caveat for small nodes.
- Versions rest on chance after a rebuild that heard of no move.
- `catena wait` passes one benched node in 50.
