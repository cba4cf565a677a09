# Runs that were not repeated

**Superseded.** [The page on performance](../docs/decide/performance.md) has the current figures.

These cases were last measured in full on releases 0.2.0 to 0.5.0, or on builds that led to them. [The figures of 0.6.0](figures-of-0.6.0.md) came later, and their hardware and commands apply. [Earlier figures](earlier-figures.md) has the commits and the targets.

## Kestrel's shape

Release 0.4.0. [`catena bench kestrel --lasting-saves`](../internal/cli/bench/README.md#kestrels-shape) runs gets, saves and logins beside the trades, on players of 75 KB and three nodes of 4 cores. A rate *holds* if trades and gets keep a p99 of 10 ms, and saves and logins 50 ms: over the whole run on a disk, and in every 10 s with the files in memory. The command is `scripts/kestrel.sh FOLDER DURATION RATE`, with the load on cores 12 to 15. No call failed in these runs.

| Machine and files | Run | Trades' p99, and its worst 10 s, ms | A bare sync's p99 | CPU µs a trade |
|---|---|---|---|---|
| A crowded Zen 5 host, on the disk | 120 s at 40,000, twice | 9.9, 17; 11.1, 13 | 3.0; 3.5 | 132; 137 |
| | 120 s at 50,000 | 12.3, 15 | 3.8 | 117 |
| | The same with `REALMS=1500`, which is 11 GB a node, beside other programs | 12.7, 15 | 4.8 | 138 |
| The same, in `/dev/shm` | 120 s at 130,000 | 10.0, 16 | | 65 |
| A calm host, on the disk, with `REALMS=300 WARM_UP=5s` | 35 s at 80,000, three times | 15, 22; 311, 471; 39, 60 | 5.7; 16; 12 | 61 to 64 |

So about 40,000 trades/s hold on the first host's one disk, which all three replicas share. [PostgreSQL](../peers/README.md#kestrels-shape), with three shards there, had a p99 of 67 ms at 5,000 trades/s and 87 ms at 10,000, in one run of 40 s each.

- **Bytes.** A trade writes 8,000 to 8,500 bytes over all replicas. Of those, 5,300 are its share of the saves, 1,500 their collection, and 900 to 1,300 the log.
- **Space.** Databases, logs and spare files take 1.52 times the live data with 11 GB a node, and 1.8 times with 3.7 GB, since the log's part is fixed.
- **Waves.** With `--wave-every 15s --wave-length 4s` at 50,000 trades/s, the trades' p99 was 18 to 27 ms in four waves, and 10 to 11 between them. Saves then wait up to 0.7 s at the p99. Other programs loaded the machine in that run.
- **Logins from the device.** With all tables dropped from the page cache every 5 s, one run of 50 s at 40,000 trades/s read 115 MB/s. Trades and logins both had a p99 of 13 ms.
- **The disk's own stalls decide the p99,** as the bare sync shows. [The journal](write-once.md#against-the-roofline) says what fills it.

## Against the peers

![The p99 wait against throughput, for Catena, PostgreSQL and Valkey](latency.svg)

Release 0.2.0, in three runs on each of two hosts of the same kind. The [peers](../peers/README.md) and the curves are from the second host, where the peers ran twice at the peak, and once at each of four rates.

| | Trades/s at p99 ≤ 10 ms | Peak trades/s | CPU µs a trade at the peak |
|---|---|---|---|
| Catena on the first host, with the median in bold | 379,000, **436,000**, 493,000 | 1,083,000, **1,049,000**, 974,000 | 10.4, **10.4**, 11.5 |
| Catena on the second host | 554,000, 593,000, 578,000 | 1,118,000, 1,132,000, 1,087,000 | 9.9, 9.6, 10.1 |
| PostgreSQL, trades merged in the client | 90,000 (120,000 took 13.6 ms) | 347,000, 481,000 | 22.1, 20.1 |
| PostgreSQL, stored function | 60,000 (75,000 took 10.7 ms) | | |
| Valkey | 40,000 (60,000 took 10.7 ms) | 398,000, 421,000 | 28.9, 27.0 |
| The first host's median against the best peer's best run | 3.6 to 4.8 times | 2.18 times | 0.52 |

The first ratio is a range because PostgreSQL's limit lies between the two rates that were tried. The hosts ran different builds, but the gap [seems to be the hosts'](commit-path.md#the-headline-from-host-to-host).

- **The rate at 10 ms needs cores that are really there.** In the table's runs the machine's cores waited 1 to 4 s in all for the host's. On a crowded host they waited 229 s, and Catena held only 180,000 trades/s. On an idle Zen 5 machine it held 1,015,000 in one run, with no peer beside it.
- **Short stretches are worse than a whole run.** At 500,000 trades/s the p99 of each 2 s was 9 to 20 ms, and 12 to 268 ms right after 12 s at the peak.

| Figure | Arguments |
|---|---|
| Catena's rate; its peak | `trade --p99 10ms --duration 20s`; `trade --in-flight 65536 --duration 20s` |
| Catena's curve, one run | `trade --steps 0,100000,200000,300000,400000,500000,600000,700000,0 --duration 6s --warm-up 1s` |
| PostgreSQL, merged | `peers/run.sh postgres-set 2 6,1,512,RATE`; `2 8,1,4096,0` |
| PostgreSQL, stored function | `peers/run.sh postgres 2 8,1,256,RATE` |
| Valkey | `peers/run.sh valkey 4 1,16,256,RATE`; `20 1,4,512,0` |

The peers ran for 8 s at each rate and 20 s at the peak, with `DRIVER_CORES=12-19`. In the curve's run the peak was 1,073,000 at the start and 790,000 a minute later. A trade writes about 1,140 bytes to disk over all replicas, and more while a new node's log is still growing.

## Data ten times the memory

Release 0.2.0, with `--nodes 3 --shards 6 --memory 768MiB`, and `trade --realms 7000 --warm-up 10s --duration 20s`. Each node had 256 MiB, and ended with 3.3 to 3.7 GiB of databases. The page cache held the files.

| | Peak trades/s | CPU µs a trade | Disk bytes a trade |
|---|---|---|---|
| Catena, three runs | 187,000, 198,000, 202,000 | 57, 54, 53 | 2,810, 2,800, 2,720 |
| PostgreSQL, merged in the client, one run with the same players and memory, on another host | 130,000 | 54 | |

**Straight after the load, 150,000 trades/s overload these nodes.** In one later run, of a release up to 0.5.0, with `--steps 150000,150000,100000 --duration 6s --warm-up 1s` and the files in memory, the three steps had a p99 of 639 ms with failed calls, 105 ms and 6.4 ms. Other programs loaded the machine.

PostgreSQL's command is `REALMS=7000 BUFFERS_MIB=256 peers/run.sh postgres-set 2 8,1,4096,0`. It stores a player as one row, where this workload has ten keys.

| Harder case, release 0.2.0 | Result |
|---|---|
| Shards of 4 GB: `--nodes 3 --shards 3 --memory 3GiB`, and `trade --realms 25000` in steps of 25 s | Peaks of 127,000, 150,000 and 132,000 trades/s. 75 to 87 µs and about 4,000 disk bytes a trade. p99 is 22 ms at 50,000 trades/s, and 90 ms at 100,000 |
| Reads from the disk itself: the first case with all servers and their page cache in a control group of 2 GiB. Single runs | A peak of 55,000 trades/s, and a p99 of 6.5 ms at 10,000. PostgreSQL (`8,1,1024,0`) peaks at 6,100 |

With large shards the largest cost is compaction. [The journal](cold-data.md) has what was tried.

## What replication costs

Release 0.2.0, with `NODE_CORES=4`: three runs each in turn, 4 s at the peak. Three replicas are `--memory 12GiB --nodes 3`, and one is `--memory 4GiB --nodes 1 --replicas 1`.

| Arguments | Three replicas, trades/s | One replica | Ratio of medians |
|---|---|---|---|
| `trade` | 986,000, 878,000, 871,000 | 812,000, 768,000, 765,000 | 1.14 |
| One shard: `trade --realms 1` | 377,000, 373,000, 360,000 | 386,000, 367,000, 370,000 | 1.01 |
| One key: `trade --hot-key`, 2 s | 324,000, 384,000, 363,000 | | |

Bare Pebble with sync on four cores does 68,000 trades/s (`DRIVER_CORES=0-3 peers/run.sh pebble 1 8,1,1024,0`). Three replicas do 13 times that.

**[One shard](figures-of-0.6.0.md#one-shard) now does half of that,** and under half of those gets. The loss seems older than release 0.5.0. In a profile, the fair backlog took about half of a hot get's CPU, and regrowing its ring whenever it has emptied a fifth. It took 15% of a hot trade's, whose other costs were spread evenly. In two runs each on a crowded machine, a node with one replica took these µs of CPU:

| Release | A trade | A get |
|---|---|---|
| 0.2.0 | 4.1, 3.4 | 0.44, 0.52 |
| 0.4.0 | 5.2, 5.9 | 1.32, 1.24 |
| 0.5.0 | 6.4, 6.5 | 1.16, 1.22 |
| After it | 6.3, 6.7 | 1.21, 1.28 |

## Reads and other interfaces

Release 0.2.0, in single runs of 4 s unless several are listed.

| Arguments | Result |
|---|---|
| `read` | 2.2 million linearizable gets/s, p99 1.8 ms |
| One hot shard, on three nodes of 4 cores: `read --realms 1 --clients 8`, on Zen 5 with `LOAD_CORES=12-31` | 4.8 million gets/s at the tail, and 7.3 million with `--spread`, so three replicas give only 1.5 times the reads of one. On Zen 3 with 4 clients and the usual 8 cores of load, both gave 2.4 million |
| One trade at a time: `trade --realms 100 --via blocking --in-flight 1` | p50 0.80, 0.76 and 0.78 ms, where a sync takes 0.12 ms and a hop 0.043 |
| `trade --realms 100 --via blocking --in-flight 4000 --clients 100` | 378,000 trades/s, p99 21 ms |
| `trade --via update --realms 10`, 256 callers | 18,800 trades/s, p99 200 ms |

With 667 trades/s on each chain there is little to batch. The cost of each entry's messages and sync is shared by more trades as the load rises.

| Replicas a node | Flags; arguments | CPU µs a trade | Writes to peers' sockets a trade | p99 ms |
|---|---|---|---|---|
| 15 | `--shards 25`; `trade --realms 250 --rate 16675` | 298 | 3.3 | 2.7 |
| 40 | `--shards 67`; `trade --realms 670 --rate 44689` | 156 | 2.2 | 3.1 |

## Many clients

Release 0.5.0, with 1,000 clients of one blocking caller each (`trade --via blocking --in-flight 1000 --clients 1000`): three nodes of 4 cores did 183,000 trades/s at a p99 of 9.3 ms. That is one run of 4 to 5 s on a shared Zen 5 machine, with the files in memory and the load on 12 cores.

## Other languages

Three nodes of 4 cores with their files in memory, and a driver on 4 more cores that uses only the generated Go stubs. These are single short runs, of 3 to 10 s, on a shared Zen 5 machine. All but the first two rows are from a build that had no rounds yet.

```sh
TMPDIR=/dev/shm NODE_CORES=4 LOAD_CORES=12-15 scripts/measure.sh "--nodes 3 --shards 15 --memory 12GiB" "trade --realms 100 ARGUMENTS"
```

| Arguments | Trades/s | p99 ms | CPU µs a trade |
|---|---|---|---|
| `--via stream --rate 300000` | 300,000 | 8.6 | 22.5 |
| `--via batch --rate 300000` | 300,000 | 32 | 27 |
| `--via stream --in-flight 4000` | 470,000 | 18 | 19 |
| `--via stream --in-flight 1000 --batch 1` | 105,000 | 26 | 70 |
| `--via batch --in-flight 1000 --batch 10` | 159,000 | 13 | 48 |
| `--via json-batch --in-flight 2000` | 151,000 | 26 | 54 |
| `--via grpc`: one request for each trade | 28,000 | 20 | 232 |

## Logins

`go test ./internal/storage/store -run '^$' -bench ColdLogin` reads a whole player of 75 KB from a database's files, under eight layers of trades. The store takes 210 to 218 µs of CPU for that, and allocates 2,900 bytes. Those are three short runs on a shared machine, with no network.

## Small scans

Release 0.3.0. `go test ./internal/check/contract -run '^$' -bench Scan -benchtime 1x` makes 51 scans in each case through the Go client, one at a time, on three nodes with one shard. The table has their median, from the middle of three runs, on 32 cores that other programs kept saturated. The last column is one run with `-scan-scale 10`.

| Before the scan | Scan | Without that history, ms | With it | At ten times the size |
|---|---|---|---|---|
| 540,000 of 600,000 players deleted by prefix | A live player | 0.49 | 0.64; 0.54 after a flush | 0.57; 0.51 |
| 500,000 keys of a queue put and deleted | Limit 1 | 0.47 | 0.47; 0.53 after a flush | 0.29; 0.58 |
| The same, with a flush before the deletes | Limit 1 | 0.36 | 0.49; 0.52 after another | 0.50; 0.48 |
| 23,000 new keys, each time | Limit 1 | 0.53 | 0.98 | 1.2 |
| 180 trades in a realm of 100 players, each time | A player of 111 keys and 75 KB | 1.2 | 1.5 | 1.6 |

**One scan is far slower:** the first to pass rows on the disk whose deletes are not yet flushed. It took 0.27 s in the third case, and up to 1.6 s at ten times the size. Other calls go on meanwhile.

With 64 readers after the prefix deletes, a node of 256 MiB peaked at 222 MiB.

## Large scans

Release 0.3.0. One partition of 19-byte keys with 16-byte values was read by one Go client while a second goroutine wrote to another key of that partition. The cluster was `catena up --nodes 3 --shards 4 --memory 3GiB`, on 32 cores that other programs kept saturated. Each figure is the median of three runs.

| Keys | `Scan` | `ScanAll` | The slowest write during `ScanAll` |
|---|---|---|---|
| 100,000 | 0.11 s | 0.11 s | 18 ms |
| 1 million | 1.4 s | 1.8 s | 49 ms |
| 2 million | 3.9 s | 4.7 s | 31 ms |

## A quiet partition beside a busy one

Both are on one shard of three nodes. The table gives the p99 of the quiet one's trades and reads in ms, from single runs of 3 s on 16 cores with the files in memory. [Fair shares](../internal/node/README.md#fair-shares) explains the mechanism.

```sh
go test ./internal/check/shares -run '^$' -bench . -benchtime 1x -duration 3s
```

| The busy partition runs | From another process | Through the same client |
|---|---|---|
| Nothing | 1.8, 1.8 | 1.7, 1.6 |
| 16 unlimited scans of a million tiny keys | 6.2, 7.9 | 31, 39 |
| 4 such scans, and trades in their range | 9.2, 11.4 | 38, 57 |
| 16 unlimited scans of 50 kB saves | 34, 35 | 35, 60 |
| Commits with 100 range conditions over a million keys | 4.4, 2.7 | 8.1, 2.7 |
| 207,000 trades/s, which is all that its client takes | 7.4, 5.1 | 18, 5.4 |

Replies of several MiB still delay other partitions, most of all in the client that asked. Give exports a limit and a process of their own.

## Uneven traffic

Release 0.2.0, in single runs of 4 s at the peak.

| Arguments | Trades/s | p99 ms |
|---|---|---|
| `trade --realm-skew 0.99` | 963,000 | 289 |
| `trade --hot-spot 0.5 --hot-spot-every 1s` | 549,000 | 309 |
| `trade --refusals 0.5` | 552,000, beside those refused | 46 |
| `trade --retries 0.3` | 676,000, and 289,000 replays | 102 |
| `trade --named-ids`, all of which fit in memory | 628,000 | 264 |
| `mix` | 199,000, with 393,000 gets, 44,000 scans and 1,800 saves | 1,679 |

**Large values slow small trades.** In `mix --rate 200000` the trades' p99 is 10.1 ms while saves write about 700 MB/s to the one disk, and 5.7 ms with `--saves 0`.

## Restart

With 36 million expiring IDs on each of three nodes, every shard took writes 3.5 s after all processes were killed. That is one run of release 0.2.0, with a warm page cache: `RESTART=1`, `--nodes 3 --memory 20GiB`, and `trade --duration 45s`.

In a rolling restart of the five nodes of `catena up --memory 2GiB`, `catena bench trade --realms 100 --rate 30000` had no error and waited at most 29 ms ([three runs](rolling-restart.md), on four AMD EPYC cores, with the files in memory).

## Exports and cuts

In [single runs](backup.md#the-first-timings) on 12 saturated cores, `export` took 48 s for 60 million keys, and a cut paused writes for 2 to 18 ms with 16 shards and for 39 to 181 ms with 600.
