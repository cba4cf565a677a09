# The figures of release 0.6.0

These are the measurements that the manual gave for that release, with their commands. [The page on performance](../docs/decide/performance.md) has the current ones.

## One machine

The workload is the [reference trade](../internal/cli/bench/README.md#the-reference-trade): five keys changed in one commit with its own request ID, on a million players. Every run has three replicas unless it says otherwise, syncs each write on all of them, goes through the public Go client, and passed its audit. [Scale](#separate-machines) has the runs on separate machines, and [Failures](../docs/operate/failures.md) the waits under faults.

**Hardware.** Virtual machines with 32 AMD EPYC cores and one virtio disk, which all replicas share. The servers have cores 0 to 11 and the load has 12 to 19. The hosts have other tenants. Unless a section says otherwise, its figures are from Zen 3 machines that ran nothing else.

**Not measured on this release:** a steady load of ten minutes, the peers on plain trades, data far larger than memory, and restarts. The journal has [those of earlier releases](unrepeated-runs.md).

**Commands.** Each case is `scripts/measure.sh "FLAGS OF UP" "ARGUMENTS OF BENCH"`. The flags of `up` are `--memory 20GiB` unless given, so there are 5 nodes and 16 shards.

### Since release 0.6.0

The other figures on this page are from that release. Both builds ran in turn on [the wide cluster](#a-wide-cluster), three times each, with `scripts/wide.sh 10s peak --skip-cost --steps 80000,110000,140000`. No call failed. These are the trades' p99 in ms:

| Trades/s | Release 0.6.0 | Release 0.7.0 |
|---|---|---|
| 80,000 | 28.0, 12.1, 6.4 | 12.2, 21.8, 7.2 |
| 110,000 | 31.2, 10.2, 7.0 | 17.8, 23.8, 10.2 |
| 140,000 | 18.6, 15.2, 11.5 | 14.1, 23.2, 13.6 |
| 30,000 with `--cross 1` | 14.2, 13.4, 13.9 | 14.2, 13.4, 13.6 |
| 50,000 with `--cross 1` | 48.6, 25.0, 26.5 | 28.2, 25.5, 32.0 |

Without `--cross`, the host stole up to 20% of the CPU in the first two pairs, and under 1% in the third. With it, the host stole up to 5%.

### A wide cluster

This is nearest to how Catena is run: [Kestrel's shape](../internal/cli/bench/README.md#kestrels-shape) on nodes of 2 cores, with TLS, 32 clients and the files in memory. Nine nodes have 18 cores, and the load has the other 14, of which it uses 9 to 11. [PostgreSQL](../peers/README.md#kestrels-shape) ran in turn on the same cores, with nine shards, no TLS, and one client that merges trades.

```sh
export REALMS=450 AGE=0 WARM_UP=3s
NODES=9 scripts/wide.sh 60s peak --skip-cost --steps RATE
PEERS_DIR=/dev/shm/pg TIME=60s BUFFERS_MIB=6144 SERVER_CORES=0-17 DRIVER_CORES=18-31 peers/run.sh postgres-kestrel 9 RATE
```

Each row is one run of 60 s on a fresh cluster, and Catena was built with `CGO_ENABLED=0`. No call failed.

| | Host | Trades/s | p50, ms | p99 | p99 of the worst 10 s | CPU stolen |
|---|---|---|---|---|---|---|
| Catena | Calm | 140,000 | 4.0 | **9.4** | 14.3 | 0.0% |
| | Busy | 140,000 | 8.2 | 49.7 | 72.2 | 7.3% |
| | Busy | 90,000 | 4.1 | 103 | 163 | 10.7% |
| PostgreSQL | Calm | 48,000 | 2.7 | **10.5** | 11.5 | 0.4% |
| | Busy | 48,000 | 27.3 | 164 | 232 | 32.0% |

On the calm host each rate was the highest at which a step of 3 s had kept a p99 of 9 ms. Catena's is 2.9 times PostgreSQL's, but neither kept 10 ms in every 10 s. PostgreSQL's gets were quicker, with a p99 of 3.5 ms against 8.0, and its trades' p99 rises slowly: a step at 72,000 had 12.2 ms. The busy host's runs do not compare, since it stole far more from one than from another.

Twelve nodes ran three times on an earlier build of this release, with `REALMS=120`. The host stole up to 9% of the CPU in the second run.

| Twelve nodes | Three runs |
|---|---|
| 6 s at 40,000 trades/s: CPU µs a trade | 243, 328, 301 |
| Packets that the servers send for a trade, by `ss` | 7.0, 7.3, 7.6 |
| Trades' p50; gets' p50, ms | 3.3, 3.0, 3.0; 2.7, 2.5, 2.5 |
| Trades' p99, ms | 6.1, 7.6, 5.9 |
| 3 s of 64 callers who wait, with no gets or logins: trades/s | 62,200, 51,900, 56,100 |

[The journal](parking.md#against-release-050) compares these with the last release.

**Crowds of clients** were measured on an earlier build of this release. With `NODES=9 CLIENTS=1000 LOADERS=2` and `--players 20`, three steps of 3 s had a p99 of 7.7, 8.3 and 9.7 ms at 50,000 trades/s, and 182, 13 and 106 at 60,000. That is 50 to 59% of the rate with 32 clients, since nearly every call is a packet of its own.

When 20,000 more clients connected at once (`AGE=0 REALMS=120 scripts/storm.sh 20s 20000 20000`), no chain changed. The usual clients had no failed call, and a p99 of 15 ms. The newcomers ran on spare CPU only, and most of their own calls failed. That is one run, with 2% of the CPU stolen.

### Three nodes

This is Kestrel's shape on three nodes of 4 cores, with one client and no TLS. Each cell has three runs, on fresh clusters. **They were short, which flatters.** [The journal](garbage.md#against-the-targets) compares them with the last release.

```sh
TMPDIR=FOLDER LOAD_GOGC=400 PROBE=1 NODE_CORES=4 scripts/measure.sh "--nodes 3 --shards 15 --memory 12GiB" \
  "kestrel --dataset k --lasting-saves --age 1 --warm-up 1s --steps RATES ARGUMENTS"
```

| Files and arguments | Trades/s | p99, ms | A bare sync's p99 | CPU µs a trade |
|---|---|---|---|---|
| In memory: `--realms 150 --warm-up 2s --duration 16s --in-memory` | 220,000 | 6.3, 5.5, 4.6 | | 39 to 42 |
| | 250,000 | 13.6, 16.8, 8.7 | | 41 to 43 |
| | 280,000 | 11.5, 15.1, 17.4 | | 38 to 39 |
| One disk: `--realms 150 --duration 6s` | 30,000 | 6.1, 5.2, 5.4 | 1.9, 1.3, 1.8 | 156 to 161 |
| | 50,000 | 6.3, 6.8, 5.4 | 1.4, 1.3, 1.2 | 94 to 99 |
| | 75,000 | 6.6, 8.3, 8.0 | 1.4, 1.6, 1.9 | 76 to 78 |
| | 100,000 | 8.9, 9.2, 9.7 | 3.0, 2.4, 2.3 | 65 to 67 |
| Another: `--realms 150 --duration 10s --trades-per-save 8` | 30,000 | 6.3, 8.2, 6.9 | 1.7, 1.8, 1.8 | 166 to 174 |
| | 45,000 | 11.7, 10.8, 12.5 | 4.5, 3.1, 4.4 | 135 to 139 |
| A disk that stalled: `--realms 150 --duration 11s` | 100,000 | 277, 6.4, 139 | 59, 1.6, 48 | 47 to 64 |
| | 140,000 | 13.6, 29, 11.3 | 4.1, 14, 4.6 | 47 to 58 |
| One that stalled throughout: `--realms 150 --duration 8s` | 100,000 | 434, 330, 137 | 91, 79, 65 | 46 to 47 |
| | 140,000 | 954, 467, 346 | 192, 123, 99 | 33 to 37 |

Calls failed only on the last two disks: 300 to 2,786 in five of their six runs at 100,000/s, where saves waited for seconds, and up to 27,124 in the last row. **The disk decides the p99.** A trade and its share of the saves write about 8,000 bytes over all replicas, or 24,000 to 30,000 with a save for every 8. The files take 3 to 4 times so little live data, since a busy node keeps [spare files](../internal/storage/space/README.md#spare-files).

Waves of saves ran on the second disk, with `--realms 150 --rate 40000 --warm-up 3s --duration 15s --wave-every 5s --wave-length 2s`. The trades' p99 was 6.7, 6.6 and 7.1 ms in the waves, and 5.1, 6.0 and 6.1 between them. The saves' was 83 to 317. On the third disk the trades' was 27, 61 and 63, against 7.3 to 9.3.

[PostgreSQL](../peers/README.md#kestrels-shape) ran in turn with the first disk's rows, on the same 12 cores, with six shards of three copies. The command is `REALMS=150 TIME=6s WARM_UP=1s DRIVER_CORES=12-19 peers/run.sh postgres-kestrel 6 15000 30000 50000`.

| PostgreSQL, trades/s | p99, ms | A bare sync's p99 |
|---|---|---|
| 15,000 | 9.9, 7.5, 7.9 | 1.9, 1.4, 1.8 |
| 30,000 | Over 1,000 twice, and 39 | 89, 86, 10 |
| 50,000 | 28, over 1,000, 606 | 7.1, 98, 20 |

The disk stalled under it. With fewer realms and on another host it [held 30,000](two-rounds.md#tuning-postgresql), so other settings may serve it better here.

### An overload

Three nodes of 1 GiB shared three cores, with their files in memory. The load was `bench kestrel --lasting-saves --realms 100 --clients 30 --warm-up 4s --duration 8s`, first with `--in-flight 8192` for the peak, and then at five times that rate. No chain changed.

| | Three runs |
|---|---|
| The peak, trades/s | 84,200, 90,700, 94,100 |
| Trades in the overload, of the peak's | 98%, 95%, 97% |
| Gets; saves | 82%, 74%, 82%; 72%, 68%, 66% |
| The largest node's databases, over their live data | 1.75, 1.81, 1.82 |

### Small players

The reference trade alone, on one disk, in three runs with `--warm-up 1s --duration 4s`. No call failed.

| Arguments | Thousands of trades a second | p99, ms | CPU µs a trade |
|---|---|---|---|
| `trade --rate 400000` | 400 | 8.1, 10.1, 8.5 | 19 to 20 |
| The peak: `trade --in-flight 65536` | 890, 849, 916 | 170, 246, 168 | 12 to 13 |

### One shard

This table and the next two have three runs of 2 s for each case. The host stole up to 17% of the CPU in the first, and 3% in the others. No call failed. Cases with no `--rate` are peaks, so calls queue, for up to 0.7 s at the p99.

```sh
TMPDIR=/dev/shm NODE_CORES=4 LOAD_CORES=12-31 scripts/measure.sh "--nodes 3 --shards 15 --memory 12GiB" "ARGUMENTS --duration 2s --warm-up 1s"
```

| Arguments | Thousands a second |
|---|---|
| One partition: `trade --realms 1` | 176, 177, 184 |
| The same with `--nodes 1 --replicas 1 --memory 4GiB` | 198, 200, 240 |
| One key: `trade --realms 100 --hot-key` | 184, 180, 194 |
| Gets: `read --realms 1 --clients 8` | 891, 894, 1,000 |
| The same from all three replicas, with `--spread` | 2,504, 2,426, 2,542 |

### Other traffic

| Arguments, with `--realms 100` | Thousands a second |
|---|---|
| Gets: `read --clients 8` | 3,755, 3,901, 4,072 |
| `trade --realm-skew 0.99` | 576, 660, 718 |
| `trade --refusals 0.5`, beside those refused | 541, 577, 644 |
| `trade --retries 0.3`, beside the replays | 700, 766, 786 |
| `trade --named-ids`, all of which fit in memory | 555, 588, 583 |
| `trade --via blocking --in-flight 4000 --clients 100` | 350, 475, 536 |
| `trade --via blocking --in-flight 1000 --clients 1000` | 169, 192, 191 |
| One at a time: `trade --via blocking --in-flight 1` | 1.3, 1.5, 1.5 |
| `trade --via update`, on 10 realms | 22, 21, 22 |

### Other languages

The driver uses only the generated Go stubs.

| Arguments, after `trade --realms 100` | Thousands a second | p99, ms | CPU µs a trade |
|---|---|---|---|
| `--via stream --rate 200000` | 200 | 22, 8.0, 7.6 | 50 to 52 |
| `--via batch --rate 200000` | 200 | 24, 24, 30 | 50 to 53 |
| `--via stream --in-flight 1000 --batch 1` | 70, 67, 62 | 30, 36, 48 | 123 to 137 |
| `--via batch --in-flight 1000 --batch 10` | 103, 109, 121 | 33, 17, 17 | 79 to 92 |
| `--via json-batch --in-flight 2000` | 149, 141, 138 | 39, 29, 36 | 71 to 76 |
| `--via grpc`: one request for each trade | 15, 17, 16 | 25, 23, 26 | 583 to 632 |

A batch waits for its slowest call, so use a stream where the p99 matters.

One process with [the TypeScript client](../docs/build/typescript.md) makes 24,000 to 32,000 trades/s, with 256 in flight and a p99 of 18 to 25 ms. Those are three runs of `npm run bench` in `clients/typescript`, with Node.js 20 and 100,000 players. It shared 32 cores with three nodes, whose files were in memory. Three runs of `node dist/bench/sizes.js` there gave these times for single calls:

| Call | Small | Large |
|---|---|---|
| A put of 100 bytes; of 4 MiB | 1.1 to 1.3 ms | 62 to 153 ms |
| A get of those | 0.8 to 1.2 ms | 19 to 72 ms |
| `scanAll` of 1,000 keys; of a million | 5.4 to 6.4 ms | 5.2 to 5.7 s |

### Small operations

`go test ./internal/check/contract -run '^$' -bench 'SmallOperations|Expiry$' -benchtime 1x` gives this table and the next. It uses one shard on three nodes of 512 MiB, which share 32 cores with the caller. These are the medians of three runs, with one call at a time.

| ms, in a partition of | 1,000 keys | 1 million |
|---|---|---|
| The first 20 keys; the last 20 | 0.49; 0.52 | 0.48; 0.50 |
| `Count`; `ScanAll` | 1.1; 1.7 | 510; 1,800 |
| A commit; with a get of 4,000 bytes; with a key that expires | 0.98; 1.06; 0.90 | 0.93; 0.97; 0.91 |
| A peek | 0.87 | 0.83 |

### Trades between realms

Nine nodes as in `scripts/wide.sh` ran Kestrel's shape on 450 realms, with `--age 0 --skip-cost`. Three clusters each ran the rows in this order, in steps of 3 s. Semicolons part the clusters. The host withheld 2% of the first one's CPU time, and 0.5% at most of the others'. All audits passed, and no call failed.

| Flags | Trades/s | p99 of local trades, ms | p99 of the others, ms |
|---|---|---|---|
| `--cross 0.1` | 50,000 | 8.0; 7.0; 6.3 | 13; 11; 11 |
| | 60,000 | 11; 7.3; 6.7 | 19; 12; 11 |
| | 72,000 | 28, 14; 7.6, 7.3; 7.7, 7.6 | 43, 24; 12, 12; 14, 12 |
| None | 72,000 | 7.1; 6.0; 5.7 | |
| | 90,000 | 10; 6.1; 7.3 | |
| `--cross 1` | 30,000 | | 14, 14; 13, 15; 14, 14 |
| `--house auction` | 20,000 | | 8.6; 7.4; 7.2 |
| `--house fees` | 20,000 | | 9.3; 9.6; 9.3 |

A trade between realms takes about twice as long as a local one, and at the peak about five times the CPU. Local trades wait for the keys that it holds, so their p99 rises too.

At the peak, on 24 cores with the files in memory, for a few seconds. PostgreSQL ran on another host of the same kind.

| Load | Trades/s | p99, ms | Cores in use |
|---|---|---|---|
| Twelve such nodes: `bench trade --cross 1 --clients 32` | 227,000, 269,000, 257,000 | 900 to 1,200 | 23 |
| PostgreSQL's two-phase commit: `peers/run.sh postgres-2pc 12 8,1,32,0`, the best of four settings | 96,000 | 300 | 14 |

### Keys that expire

A shard deletes 150,000 to 350,000 due keys a second, and shards work side by side. Here all keys had been flushed, and fell due in the same millisecond. From a second later a caller scanned their partitions, and saw none. The files were in memory. Each row has three runs, but the last has one, with `-scan-scale 10`.

| Keys of one shard | All are deleted after | The slowest scan | A trade's p99 on that shard, against 1 ms before |
|---|---|---|---|
| 1,000 | 17 to 21 ms | | 1.9 to 2.4 ms |
| 1 million in one partition | 2.8 to 3.0 s | 1.9 to 2.2 s | 6.0 to 7.3 ms |
| 1 million in 100,000 partitions | 3.4 to 3.9 s | 11 to 15 ms | 5.9 to 6.3 ms |
| 10 million in a million | 69 s | 20 ms | 7.8 ms |

A scan waits for the overdue keys in its own range. So spread the deadlines of a very large range, or delete it by prefix.

Writes of keys with deadlines speed the sweep up, so it keeps pace with any load that a shard takes. A key that is renewed takes a few dozen bytes in the index for each flush that it changes in, until that deadline has passed.

### The change feed

Three nodes of 4 cores and 15 shards, with their files in memory, ran `trade --realms 200 --rate 340000`. On 12 other cores, `catena bench feed --readers 3 --shares 2` read all of it three times: 1,020,000 transactions a second. The two rows ran in turn, for 4 s each, while the host stole 8% of the CPU time. `scripts/measure.sh` sets this up with `FEED="--keep 4h"` and `FOLLOW`.

| The consumers' process | Behind the head's clock: p50, ms | p99 |
|---|---|---|
| With Go's defaults | 13, 14, 7.5 | 110, 107, 23 |
| With `GOGC=800` | 4.8, 5.1, 4.5 | 15, 23, 14 |

A Go consumer allocates about 1,250 bytes for each trade. One that keeps almost nothing, as here, then collects garbage 200 times a second. Raise its `GOGC`.

[Backups](#backups) has the cost to trades of the feed with an archive.

### A node's return

One of three nodes of 4 cores was stopped for four minutes, under `bench kestrel --lasting-saves --realms 1000 --realm-skew 0 --rate 10000`. Each had about 9 GB of databases, with the files in memory. It took only what it had missed, and the cluster was whole 22 s after its start. No call failed, but **the trades' p99 was 620 ms in the worst 10 s.** That is one run, on a calm host.

### Backups

Three nodes of 4 AMD EPYC cores ran as in `scripts/backups.sh`, with a store on the same machine. The links have each run's settings.

| What | Result |
|---|---|
| [A backup](backups-in-pieces.md#less-cpu-and-fewer-cores-at-once) of 2.8 GiB, beside 30,000 trades/s | 101 MB/s for each node, in one run. The trades' p99 was 10.5 ms, against 12.4 before. On a crowded host, similar builds gave 80 to 94 MB/s |
| Its restore | 138 to 153 MB/s for each node in three runs with the files in memory. 55 in one run with all three nodes on one disk |
| [An archive](archive.md#a-third-attempt): its age | At most 3.7 s, also at the peak |
| Its cost, with the feed's | A fifth more CPU at 110,000 trades/s in Kestrel's shape, and a p99 of 18 to 22 ms against 10. That shape's peak falls to 61 to 64%, and that of plain trades to 74% |
| [Undoing 1.3 million transactions](archive.md#one-realm) in a realm of 3 GB | 83 s, in one run |

## Separate machines

Catena has carried 600,000 trades/s on 59 storage machines, and held 3 TB on 464. No run found a lost or doubled write or a wrong answer. [The journal](scale-runs.md#the-full-size) has each in full, with its build.

All machines were virtual (Linux, 4 GiB a core), and joined by user-space tunnels that use the machines' own cores. **That network is slow,** so each table also times five bare TCP hops along a write's path, with no disk and no TLS: the median p99 of 12 paths. Speeds vary between machines by up to a factor of two, and between runs. The load was [Kestrel's shape](../internal/cli/bench/README.md#kestrels-shape), TLS was on, and every shard had three replicas. Each figure is from one run, unless several are listed.

### Half of Kestrel's cluster

60 machines of 4 cores in 4 racks held 300 shards and 120 GB, with one node of `--memory 8GiB` each. 20 more made the load, with four clients each, and three ran the membership service. Loading 105 GB took 74 s, and no node was taken for slow.

These events ran at 200,000 trades/s, which is Kestrel's peak for each machine. No call failed. After the upgrade, a tenth of the trades were between realms, and the feed was on. The p99 is that of the trades within a realm, at the median load machine, in the worst 30 s.

| Event | p99 ms | Longest wait of any call |
|---|---|---|
| The members and then each rack are upgraded from 0.5.0, under that release's clients, with 15 GB | 173 | 2.3 s |
| None, just after the clients have started | 221 | 3.5 s |
| None, later | 158 | 1.0 s |
| A rack is cut off three times, for 3 s each | 296 | 1.9 s |
| A disk stalls for 2 s, and then a machine is destroyed | 180 | 1.0 s |
| `catena reshard 450` moves 41 GiB, in 146 s | 295 | 2.6 s |

The 59 that were left then ran these rates, with the feed on and no trades between realms.

| Trades/s offered, for 17 s | p50 ms | p99 ms | Bare hops | Calls that failed | Catena's cores, of 236 |
|---|---|---|---|---|---|
| 200,000, three times | 37 to 39 | 121, 134, 107 | 50, 42, 39 | None | 67 |
| 400,000 | 52 | 111 | 49 | None | 89 |
| 600,000 | 63 | 292 | 62 | None | 100 |
| A million, of which 940,000 applied | 176 | Timed out | 92 | 10% | 107 |

At a million the storage machines' cores are full. Catena has less than half of them, and the tunnels and the hosts take the rest.

**On 120 machines, results have depended on the weakest.** With builds a little older than this one, one cluster carried 400,000 trades/s through those faults with no failed call. On another, where the hosts took a third of the cores of a tenth of the machines, the upgrade shed 170,000 calls, and 2% of the calls failed with no fault. The [rules for such nodes](../internal/membership/README.md) have changed since, and have not run at that size.

### 500 machines

Storage machines of 2 cores in 4 racks ran four nodes each, with `--memory 1400MiB` and 12 shards for each machine. Load machines had 4 cores and one client, and chose among all realms evenly. A build with the `faults` tag added 1 ms to every sync, and 250 µs to everything that a node sent.

**3 TB.** 464 storage machines took in 40 million players of 75 KB in 374 s. The audit of all players passed, and so did `promisecheck` on 266,958 calls, through the faults below. The leader's process used 0.9 cores with no fault. That build was older than the others here.

**Failovers.** Machines vanished by a SIGSTOP of their nodes for 10 to 14 s, all in one rack. Under 16,000 trades/s on 232 machines no call failed, and calm waits reached 2.1 s.

| Event | All chains were open after, on 420 nearly idle machines | Longest wait, on 232 under load |
|---|---|---|
| 30 machines of 420, or 7 of 232, vanish | 1.5 s | 0.9 s |
| A quarter of them do | 2.8 s | 3.9 s |
| A quarter do, and the membership leader is killed 0.6 s later | 4.3 s | 4.0 s, and 7.9 s after their return |

With 3 TB under load, the older build's longest waits were 3.1, 4.3 and 9.9 s.

**The peak** was taken twice for 10 s, with one load machine for six storage machines, and 65,536 calls in flight on each. The clients then shed 6 to 8% of the gets, and about 0.2% of the trades or fewer.

| Storage machines | Trades/s | For each machine |
|---|---|---|
| 96 | 628,000 and 521,000 | 6,500 and 5,400 |
| 420 | 1.84 and 1.64 million | 4,400 and 3,900, **which is 69% of that** |

A client of a larger cluster has more streams, so fewer of its calls share a packet.

### Cost as a node grows

`scripts/size.py` measures one node with 15 shards, 16 cores and `--memory 32GiB`, at 10,000 trades/s in Kestrel's shape. Each column is one run of 12 s, on a machine whose page cache can hold all the data.

| Live data | 4 GB | 16 GB | 48 GB |
|---|---|---|---|
| CPU for a trade just after the loading, µs | 106 | 150 | 124 |
| Resident then, caches included, GiB | 3.1 | 6.7 | 14.3 |
| Start of node and service after a kill, from a cold cache, until writes succeed, s | 3.5 | 3.6 | 3.6 |
| Resident then, MiB | 522 | 626 | 794 |
| Tables | 324 | 1,311 | 3,911 |
| Open files, under a limit of 20,000 | 550 | 1,682 | 2,622 |

A straight line to 2.5 TB gives 200,000 tables, 16 GiB after a start, and a start of 9 s. That is 50 times the largest size, and the start's slope is within the noise. Open tables stop at an eighth of the limit on files.

### In simulation

These times are **simulated**: 1,000 machines, 3,000 nodes and 6,000 shards, from `go run ./cmd/simulate --drill --leader-packets N`. [The model](../internal/check/README.md#the-drill) charges nothing for CPU or handshakes, and leaves out Raft itself. Each figure is the longest wait with seed 1. One of the machines above can send between 12,500 and 25,000 of the model's packets a second.

| Step | No limit | N = 25,000 | N = 12,500 |
|---|---|---|---|
| Cold start | 0.1 s | 1.0 s | 4.2 s |
| 30 machines vanish | 0.4 s | 0.7 s | 1.6 s |
| 250 vanish | 0.2 s | 1.7 s | 4.8 s |
| They return: the wait; until whole | 0.03 s; 2 s | 0.3 s; 15 s | Not run |
| 250 vanish, and the leader dies 0.5 s later | The repair is over by then | 4.4 s | Not run |

`go run ./cmd/simulate --nodes 3000 --shards 5000 --count 2` checks safety and recovery at that size under random faults.

### Not shown

- Any figure on a real network, above all the p99 of 10 ms.
- This release on more than 500 machines.
- A cluster with 5 GB in every shard, or a steady load of more than seven minutes on separate machines.
- A whole `catena verify` of 3 TB. It had compared a ninth after 150 s.

## Waits in failures

A wait is timed at the client, from when the trade was due. Each figure is from one run of [`go run ./cmd/torture SCENARIO --tls`](../internal/check/README.md#fault-scenarios), with data in memory. The nodes, the membership service and the load shared 8 cores of a busy virtual machine, and runs differ by a factor of two. [The journal](failure-runs.md) has the targets, and [Scale](#separate-machines) has larger clusters and flapping racks.

### One slow or failed node

In `slow`, 8 nodes and 40 shards take Kestrel's shape at 26,664 trades/s, which is its peak for each node. The calm p99 is 9 to 14 ms.

| When one node | Longest wait |
|---|---|
| Is killed | 65 ms |
| Freezes | 313 ms |
| Is cut off | 119 ms |
| Has its whole disk stall | 133 ms |

| When | The p99 is back within twice the calm one after |
|---|---|
| A node's syncs are 20, 50 or 150 ms slow | 0.8 s at most |
| Its reads are, it loses 2% of its packets, or one link is 20 or 50 ms slow | It never leaves that range |
| Its packets are 20, 50 or 150 ms slow | 1.2, 0.9 and 8.1 s |
| It is stopped for 40 ms in every 50 | 0.9 s |

Status names each slow node or link, and the cause. Slowness that all nodes share is held against none of them.

### The other scenarios

The load is the reference trade in an open loop, at half of the peak unless a rate is given.

| Scenario and load | Failure | Measured |
|---|---|---|
| `crash`: 5 nodes, 223,000 trades/s, calm p99 20 ms | A head, a middle, a tail is killed | Longest wait 111 to 210 ms |
| | Each is frozen, or cut off | Longest wait 222 to 789 ms |
| | Each returns | Up to 1.2 s, and 81,000 trades were turned away in all |
| `disk-stall`, cold: 6 nodes of 256 MiB, 64,000 trades/s, calm p99 27 ms | One node's database writes stall for 2 s | p99 29 ms |
| | Its whole disk stalls for 2 s; for 60 s | Longest wait 315; 274 ms |
| `disk-stall`, cached: 242,000 trades/s | The same | Longest wait 870; 545 ms |
| `join --kestrel`: one shard, 5,000 trades/s, data in memory | A new replica copies 5 GB | Full in 27 s, with a p99 of 5.9 ms |
| `power-loss`: 5 nodes, 179,000 trades/s | Everything dies and loses unsynced writes, also with two of a chain's disks empty or old | Serving in 1.8 to 3.2 s |
| `membership`: 5 nodes, 214,000 trades/s | The leader dies or freezes; no quorum for a minute; an empty or old disk | p99 11 to 23 ms, against a calm 10 |
| `overload`: 3 nodes of one core | Ten times the peak for 30 s | 79% of the peak, and calm 2 s later |

No check of these runs found a write lost or doubled, a wrong answer, or a node over its memory budget.

## Memory

`go test ./internal/check/budget -full` runs these on real processes. The figures are from single runs of a build without cgo, with the files in memory, but for the last.

| Load | Budget, MiB | Highest resident size, MiB |
|---|---|---|
| Sixteen clients, each with four scans of 50 kB values | 256 | 227 |
| Sixteen JSON scans of 500,000 tiny keys | 256 | 218 |
| 48 writers and readers of 4 MiB values; 32 in JSON | 256 | 239; 243 |
| 24 clients that never read their replies | 256 | 167 |
| All of the greatest requests at once | 1,024 | 995 |
| Deleting half of 1.4 million values of 4 KiB | 128 | 111 |
| Deleting 3 million partitions | 128 | 110 |
| Reading 400 kB from each of 100 replicas | 128 | 113 |
| 1,000 clients with one save of 400 kB each, with cgo | 256 | 237 |
