# Earlier figures

**Superseded.** [The page on performance](../docs/decide/performance.md) has the current figures.

[The figures of 0.6.0](figures-of-0.6.0.md) came later. These are the runs of earlier builds, the commits behind its figures, and how those stood against the targets. Its hardware and commands apply. Release 0.2.0 is commit 659e095, and 0.3.0 is d587147.

## Which commit gave which figure

| Figure | Commit | Release |
|---|---|---|
| Against the peers, on the first host; the peak with data ten times the memory | 5ce157d | 0.2.0 |
| A crowded host and an idle Zen 5 machine, at 10 ms | 5eeb24e | 0.2.0 |
| The p99 right after 12 s at the peak | b48d96b | 0.2.0 |
| Shards of 4 GB | 5fae7ba | 0.2.0 |
| Reads from the disk itself | cfc103e | 0.2.0 |
| TLS | Before 919ae8e | 0.2.0 |
| The others of that release | bba0672 | 0.2.0 |
| Small scans | 1b6e33f, and a build shortly before it for the last column | 0.3.0 |

## Against the first version and the peers

Commit 5ce157d and [the first working version](baseline.md), commit 9b059ac, ran alternately, three times each. The peers ran on another host of the same kind, with commit bba0672 between them.

| | Trades/s at p99 ≤ 10 ms | Peak trades/s | CPU µs a trade at the peak |
|---|---|---|---|
| Catena, median | **436,000** | **1,049,000** | **10.4** |
| Each run | 379,000, 436,000, 493,000 | 1,083,000, 1,049,000, 974,000 | 10.4, 10.4, 11.5 |
| The first version, each run | 112,000, 110,000, 121,000 | 695,000, 730,000, 814,000 | 16.0, 14.5, 13.4 |
| Commit bba0672, on the peers' host | 554,000, 593,000, 578,000 | 1,118,000, 1,132,000, 1,087,000 | 9.9, 9.6, 10.1 |
| PostgreSQL, trades merged in the client | 90,000 (120,000 took 13.6 ms) | 347,000, 481,000 | 22.1, 20.1 |
| PostgreSQL, stored function | 60,000 (75,000 took 10.7 ms) | | |
| Valkey | 40,000 (60,000 took 10.7 ms) | 398,000, 421,000 | 28.9, 27.0 |
| Catena's median against the first version's | 3.9 times | 1.44 times | 0.72 |
| Against the best peer's best run | 4.8 times | 2.18 times | 0.52 |
| Target | 500,000: **missed**. 5 times: **missed** in two of three | 900,000: met. 2 times: met | 13: met |

PostgreSQL's limit lies between the two rates that were tried, so the first ratio is between 3.6 and 4.8. Alternating runs at 500,000 trades/s showed [no gap between Catena's two commits](commit-path.md#the-headline-from-host-to-host).

A minute before Catena held only 180,000 trades/s on a crowded host, PostgreSQL held 90,000 there, and none of 100,000, 110,000 and 115,000. Its cores waited 12 s for the host's, and Catena's 229.

## Ten minutes

With `--id-window 2m` and `trade --rate 550000 --duration 10m` on release 0.2.0, the target was a p99 of 10 ms in each 10 s, with flat memory and level disk use.

| Machine | p50 and p99, ms | Worst 10 s | Trades that failed | Highest memory of a node |
|---|---|---|---|---|
| Zen 5, with light work on other cores | 2.0 and 5.0 | 8.0 ms: met | 0 | 1.4 GiB |
| Zen 3, on a crowded host: its cores waited 122 s for the host's in all | 5.1 and 1,073 | 1,263 ms: **missed** | 1.5 million of 330 million | 1.9 GiB |
| Zen 3, on a crowded host: 447 s of such waits (commit 5eeb24e) | 7.6 and 586 | 2,194 ms: **missed** | 347,000 | 1.9 GiB |

The crowded host is the likely cause of those waits, but no run on a calm Zen 3 host proves it. In the second run the largest node had 1.2 to 1.4 GiB at each minute, and the cluster's files took 25 to 33 GiB from the second minute on.

## The other targets

| Case | Target | Result |
|---|---|---|
| The peak with data ten times the memory | 150,000 trades/s | Met: 187,000 to 202,000 |
| | Twice PostgreSQL | **Missed:** 1.5 times |
| The same with shards of 4 GB | 150,000 trades/s | **Missed** in two of three: 127,000, 150,000 and 132,000 |
| Three replicas against one | 1.0 times | Met: 1.14 |
| One shard | 200,000 trades/s, and 0.9 times one replica | Met: 373,000 and 1.01 |
| One key | 100,000 trades/s | Met: 363,000 |
| Three replicas against bare Pebble | 3 times | Met: 13 |
| Linearizable gets | 1.5 million a second | Met: 2.2 million |
| Gets of one hot shard | Scale with its replicas | **Missed:** 1.5 times with three |
| One trade at a time | 1.5 times one sync (0.12 ms) and five hops (0.043 each), which is 0.50 ms | **Missed:** 0.78 ms |
| A small scan | Three times one without the history | **Missed** by the first to pass rows on the disk whose deletes are not yet flushed: 0.27 s |
| Large values | Do not slow small trades | **Missed:** a p99 of 10.1 ms against 5.7 |
| A restart with 36 million IDs a node | 10 s | Met: 3.5 s |

Streams and batches before the rounds are in [their own entry](batches.md#measurements).

## Kestrel's shape in 0.3.0

[`catena bench kestrel`](../internal/cli/bench/README.md#kestrels-shape) runs gets, saves and logins beside the trades, on players of 75 KB. A rate *holds* if trades and gets keep a p99 of 10 ms in every 10 s of 120 s, and saves and logins 50 ms. Each line is one run of 0.3.0, and the two in memory followed each other on one cluster:

```sh
NODE_CORES=4 scripts/measure.sh "--nodes 3 --shards 15 --memory 12GiB" "kestrel --age 2 --rate RATE"
```

| Files | Trades/s | p99, and its worst 10 s, ms | CPU µs a trade | Disk bytes a trade |
|---|---|---|---|---|
| In memory (`TMPDIR=/dev/shm`), on a Zen 5 machine with other work on it | 120,000: holds | 5.5, 7.2 | 73 | 12,200 |
| | 150,000 | 23, 42 | 60 | 12,000 |
| On the disk, with `--realms 750` | 53,000 | 211, 553 | 125 | 11,000 |
| | 70,000 | 98, 352 | 100 | 10,700 |

**No rate is known to hold on the disk.** Steps of 10 s there had a p99 of 5.8 ms at 60,000 trades/s and 8.2 at 70,000, but 22 at 50,000. Longer runs meet stalls of writes whose cause is not known. [PostgreSQL](../peers/README.md#kestrels-shape) held no rate on that disk either: its worst 10 s was 18 ms at 5,000 trades/s, and 13 at 3,000.

From 48 to 58% of the saves were overwritten before their flush, which real players' would not be. Each of those would add a write to the database. At full size, databases and logs took 1.55 and 1.62 times the players' data. That includes the request IDs, which grow for `--id-window`.

## Kestrel's shape before saves were always written once

[`catena bench kestrel --lasting-saves`](../internal/cli/bench/README.md#kestrels-shape) runs gets, saves and logins beside the trades, on players of 75 KB and three nodes of 4 cores. A rate *holds* if trades and gets keep a p99 of 10 ms, and saves and logins 50 ms: over the whole run on a disk, and in every 10 s with the files in memory. Each line is three runs.

| Command | p99, ms | CPU µs a trade | Disk bytes a trade |
|---|---|---|---|
| `REALMS=300 WARM_UP=5s LOAD_CORES=12-19 scripts/kestrel.sh /dev/shm 20s 100000` | 7.4, 6.7, 7.0 | 45 to 50 | 13,200 |
| The same at `150000` | 8.8, 8.9, 9.0 | 43 to 44 | 12,100 |
| `scripts/kestrel.sh /mnt/disk 120s 60000` | 408, 119, 1,917 | 68 to 74 | 13,500 |

Both rates in memory hold for those 20 s; no longer run was made. At 150,000 about 15% of the saves were overwritten before their flush, which real players' would not be.

**The disk does not hold 60,000 trades/s for two minutes,** and calls failed in two of the three runs. All replicas wrote 800 MB/s to it, and a bare sync beside them had a p99 of 22 to 29 ms. Databases, logs and spare files took 2.1 times the 11 GB of live data. [PostgreSQL](../peers/README.md#kestrels-shape), with three shards on that disk, had a p99 of 18 ms at 5,000 trades/s and 28 ms at 15,000, in one run of 25 s each.

Trades wait longer during a wave of saves. In one run at 50,000 trades/s on a shared machine, with `--write-once`, their p99 was 48 ms in the waves and 15 ms between them.

### The switch for writing saves once

[`catena node --write-once`](../docs/reference/command-line.md) trades syncs for bytes. These are three runs of 12 s each way on the disk, in turn, with 250 realms, and 100,000 after 60,000 on one cluster.

| | Default | `--write-once` |
|---|---|---|
| Disk bytes a trade | 12,200 to 12,700 | 7,900 to 8,400 |
| p99 at 60,000 trades/s, ms | 8.5, 7.1, 8.0 | 16, 9.8, 17 |
| p99 at 100,000 | 41, 15, 13 | 116, 35, 22 |

## Cold players in 0.3.0

**The p99 is above 10 ms from 60,000 trades/s on.** With `--steps 60000,100000,150000 --duration 6s --warm-up 2s` straight after the load, three runs of release 0.3.0 had 14 to 21 ms at 60,000 trades/s, 14 to 22 at 100,000, and 12 to 74 at 150,000. This release had 57 ms at 150,000 in one run, on a machine whose other cores were saturated. Offered straight after the load, that rate overloaded the nodes for 10 s, with failed calls and waits of up to 5.4 s.

## What the fixes of 0.5.0 cost

Release 0.4.0 and 0.5.0 ran in turn, three times each. The host took at most 0.2% of the cores' time. The commands are `REALMS=300 WARM_UP=5s scripts/kestrel.sh FOLDER 35s 40000` and `trade --in-flight 65536 --duration 10s`.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Kestrel's shape at 40,000 trades/s: p99, ms | 7.5, 7.4, 8.2 | 7.7, 7.6, 9.2 |
| In its worst 10 s, ms | 8.8, 8.1, 10.0 | 9.0, 8.1, 12.6 |
| CPU µs a trade | 102, 99, 105 | 106, 104, 106 |
| Peak trades/s | 895,000, 893,000, 850,000 | 815,000, 806,000, 813,000 |
| At the peak: median wait, ms | 33, 31, 31 | 58, 58, 56 |
| Its p99, ms | 387, 348, 426 | 210, 247, 255 |
| Its failed calls | 41,482, 43,428, 46,604 | 0, 0, 0 |
