# The speed work after 0.8.0

The aim was a crowd's score of 120,000 trades/s, and 1.55 times that of 0.8.0. **It reached 105,000, and 1.5 times.** [Datagrams](datagrams.md) gave most of that, and [the tail's answers](the-tail-sends.md) and [fewer bursts](pace-of-a-crowd.md) the rest. A common confirmation and [AIO](bytes-to-files.md) were measured and not built. [The store](small-steps.md) and [the saves](cost-of-saves.md) gave no CPU.

## The score

The builds ran in turn on an otherwise idle virtual EPYC of 32 cores, each with its own load. One unrecorded run warmed the machine up. No call failed, and every audit passed.

```sh
CATENA=PROGRAM START_IN=18 scripts/crowd.py RATES
```

These are the p99s in ms of trades and gets. Steps that held are bold.

| 9dbf2c86 | 63,000 | 70,000 | 77,000 | 84,000 | 91,000 |
|---|---|---|---|---|---|
| Run 1 | 17.7; 13.2 | **9.7; 8.4** | 16.6; 12.4 | 12.7; 10.5 | 52; 45 |
| Run 2 | **8.6; 7.4** | 14.9; 12.9 | 13.9; 11.6 | 19.2; 16.1 | 116; 117 |
| Run 3 | **7.9; 6.9** | **8.0; 7.2** | **7.8; 7.0** | **9.9; 8.7** | 65; 53 |
| µs a trade, median | 221 | 214 | 203 | 189 | 178 |

| 9eee1372 | 91,000 | 98,000 | 105,000 | 112,000 | 120,000 | 126,000 |
|---|---|---|---|---|---|---|
| Run 1 | **5.8; 5.9** | **6.9; 6.7** | **9.9; 9.7** | 43; 53 | 100; 102 | 71; 84 |
| Run 2 | **5.9; 5.9** | **8.3; 7.8** | 14.1; 12.8 | 10.8; 10.6 | 19.6; 20.1 | 40; 49 |
| Run 3 | **5.4; 5.6** | **4.3; 4.7** | 16.3; 14.7 | **7.9; 7.9** | **8.9; 8.8** | 20.1; 19.2 |
| µs a trade, median | 172 | 161 | 154 | 148 | 140 | 134 |

In the newer build's first run the host took 1.4 to 5.1% of the CPU in the last three steps. Otherwise it took at most 0.7%. Both builds use whatever CPU they have, so the cost of a trade says little at equal rates.

Three earlier sittings:

| Build | Scores | Beside it |
|---|---|---|
| 5e98a972, the fixes after 0.8.0 | 0, 70,000, 70,000 | 0.8.0: no result, 63,000, 70,000. The fixes cost about 1% of the CPU |
| 3dd8a73d, the first datagrams | 0 three times, from 84,000 up, on a crowded host. Calls failed at 126,000, and one run collapsed | 5e98a972: 0 three times, from 70,000 up |
| 488975a4 | 91,000, 105,000, 0, from 91,000 up. Calls failed once at 130,000 | 0.8.0: no result, 0, 0, from 70,000 up |

## What stands in the way

At 120,000/s the nodes use 16.3 to 16.8 of their 18 cores, and the busiest has a tenth to a sixth more work than the mean. So it is full. A garbage collection takes about 300 ms of CPU with this many connections, and some node collects in most steps. [The table](where-a-crowds-time-goes.md) has the shares. What is left to try: fewer objects for each connection, tails that are placed by their load, and one two-way stream between two nodes.

## Other loads

57ceec62 and 0.8.0 ran in turn, three times, in steps of 3 to 6 s. **The host took up to a third of the CPU, so only large differences count.** All had TLS. All but the first row ran on three nodes of 4 cores.

| | 0.8.0 | 57ceec62 |
|---|---|---|
| 32 clients on nine nodes at 130,000/s: p99, ms | 10.6, 25.6, 14.2 | 12.7, 46.9, 5.2 |
| One caller who waits: trades/s | 1,761, 1,424, 1,290 | 1,730, 1,617, 2,090 |
| The same with gets | 2,805, 1,881, 2,104 | 2,425, 2,628, 2,666 |
| 64 who wait, in 32 clients: thousands | 71, 64, 74 | 94, 80, 134 |
| A hot key: thousands | 200, 175, 167 | 178, 181, 227 |
| Small players' peak: thousands | 1,049, 808, 784 | 764, 762, 1,134 |
| Kestrel's shape on a disk at 30,000/s: p99, ms | 9.3, 5.4, 6.1 | 7.9, 13.8, 9.3 |

**Cold data may be slower.** `scripts/cold.py` with 11 GB in 512 MiB and steps of 10 s, on a calm host, scored 20,000, 25,000 and 20,000 for 0.8.0, and 20,000, 20,000 and 15,000 for 6af08943. At 25,000/s the p99 was 11.6, 8.5 and 12.0 ms against 12.8, 16.2 and 20.2.

A search for the cause found none. In six steps each at that rate, on one set of data, 5e98a972 had 11.5 to 23.4 ms, df103f4c 13.4 to 21.5, and df103f4c with the earlier log 16.8 to 24.4. So it is not the new log, and may be from before the speed work. A build with less room for garbage was cut off by my time limit.

## Testers

These results are the model testers' own. The machine's load was 35 to 300.

| Part | Checked | Finds |
|---|---|---|
| Datagrams, and their review against DTLS 1.3 | Over a million calls, with NAT, firewalls, and 220,000 replayed or damaged packets | No flaw in the cryptography. Five bugs, all fixed |
| A record of the new paths | 605,000 calls and 174 faults, with two upgrades from 0.8.0, and `promisecheck` twice | No loss or wrong answer. Two regressions in waits, both fixed |
| The fixes of datagrams | Shaped, dark and reordering paths, and few open files | Four regressions, all fixed. [Some costs stay](../docs/decide/known-issues.md#networks-and-racks) |
| The store's memory, and the log | Over 200,000 commits, with full disks and power cuts | None |
| `discard`, `accept-loss --keep`, `wait` | Six orders of return, eleven shapes | None |
| `import`, twice | | [Seven, of which three are open](bugs/merge-rerun-doubles.md) |
| 215 scripts of earlier bugs | 57ceec62 and 46b87d95 | No regression. Three failed once under load, and then held. One meets the new rule for imports, and nine end as on 5e98a972 or were cut off. 83 were not run |

The checks for lost datagrams were broken three times. Their last form had a tester for about ten minutes, and is the least settled part.

## Not met, or not checked

- With a node killed under a crowd, no call fails, but [the longest waits 470 to 960 ms](bugs/slow-polls-delayed-a-failover.md), and not 300. It was 760 before this work. That was on five nodes.
- No step of 60 s was run, and nothing ran on separate machines or a real network card.
- One tester could not tell whether an overload now ends later: by 1 to 3 s in three comparisons, and not at all in three.
- A real change of key, after 2^24 records, was not run. Nor was the gateway timed.
- Scripts that cut or delay only TCP may now prove less.
- No second reader has checked the changed tests of `dispatch`, `datagram`, `rounds`, the garbage and the simulator's clients. The simulator's operator now discards kept rows without reading the status, which is weaker.

## Leads

- In one `promisecheck --mixed --from`, at a load of 220, a gRPC consumer of the feed lacked the last write after 90 s, with one node cut off. That form has had no passing run since.
- Twice a loader took 25 s longer to connect than the others, once with 0.8.0.
- One refused call makes an empty cluster "written to" for `import`.
- Without the bundles of 20 ms, a save's p99 fell from 24 to 6 ms in memory. No disk was tried.
