# Beside FoundationDB

The question was how Catena compares with the nearest mature system on the same trade. The driver for FoundationDB is not in this repository.

A model tester built and tuned it. On ten cores, Catena ran 30 to 40 times as many trades at a p99 near 10 ms, and about 20 times as many at the peak. Between realms it ran about four times as many.

## Set-up

FoundationDB 7.3.81 (clang 19, `-O3`, jemalloc) and Catena 3db67af6 ran in turn on one Xeon virtual machine, with three copies and no TLS. Servers had ten cores, and the load ten others. The work is the reference trade. Runs last 15 s, but five of the six disk peaks 8 s.

- **Catena:** five nodes of two cores, 15 shards.
- **FoundationDB:** `triple`, three logs, one resolver, one proxy of each kind, smaller shards and quicker log peeks. Fixed rates use `ssd-2` with five storage processes. Peaks use Redwood with seven: it is faster, but its p99 was 80 ms at 8,000/s.
- **Driver:** up to eight processes. A trade reads two packed wallets concurrently, and writes both and an ID key. A key for each counter, with atomic adds, was slower: 18,000/s against 26,000 in short trials.

## Results

Each figure is one run. k is 1,000 trades/s.

| | Files | FoundationDB | Catena |
|---|---|---|---|
| Rate: p99, ms | Memory | **12k**: 9.0, 7.8, 11.9 | 400k: 6.4, 15.4, 8.0 |
| | | 16k: 12.0, 8.7, 12.4 | **500k**: 8.1, 14.5, 6.2 |
| | Disk | **10k**: 9.9, 9.3, 11.9 | **300k**: 9.6, 9.2, 14.0 |
| Peak | Memory | 45k, 36k, 36k | 833k, 750k, 826k |
| | Disk | 33k, 32k, 32k | 662k, 674k, 596k |
| Server CPU at the peak, µs a trade | Both | 207–276 | 11–14 |
| Between realms: p99, ms | Memory | 12k: 9.3, 6.9, 9.1 | 50k: 7.3, 9.0, 11.5 |
| | Disk | 10k: 9.8, 9.9, 11.0 | 10k: 10.2; 20k: 12.1; 40k: 14.5, 14.7 |
| Between realms: peak | Memory | Not run | 130k, 150k, 134k |
| One hot key† | Both | 0.34k, 0.35k, 0.41k | 266k, 248k, 262k |
| The same, merged by one client† | Both | 83k, 95k, 96k | |
| Longest wait after a kill, at 5k† | Both | Storage: 39, 36, 29 ms | Node: 73, 61, 51, 103 ms |
| | | Log: 8.9, 6.7, 7.1, 5.8, 6.0 s | |
| Kestrel, 100 realms: trades' p99, ms | Memory | 4k: 10.8; merged, 8k: 19.7 | 150k: 6.0 (three nodes, nine cores) |

† Mostly while other work used other cores.

The bold rates held 10 ms in two runs of three. They come from a coarse ladder, not a search. Every audit passed; only tuning runs skipped it.

## Where FoundationDB wins

- Losing a storage process costs about half the wait of losing a Catena node.
- Crossing realms costs it nothing. Catena loses five sixths of its peak, and on disk missed 10 ms at every rate tried, while FoundationDB just held it at 10k.
- Catena's peaks between realms, with 65,536 calls in flight, left 39,000 to 77,000 calls neither applied nor refused. FoundationDB answered every call, but was never pushed so hard.
- At fixed rates it used about 2 GB of files. Catena, doing far more, reached 20 GB.

## Caveats

- Ten cores are few for FoundationDB, whose guide advises about 20 log and stateless processes. Tuning took 30 minutes on a noisy machine, and the build had no profile guidance.
- FoundationDB ran interactive transactions, with reads before the commit. Catena sent one conditional commit, and its client batches. Catena's `Update` was not measured.
- Short runs flatter both. FoundationDB's storage processes were saturated at its peaks, and their memory kept growing. Its IDs never expire.
- After a log's kill nothing commits for about 4.6 s (two runs); the rest is the backlog. One more kill hit a standby, and is left out.
- Kestrel ran once, with lighter checks for FoundationDB. An earlier 5 s trial, merged, held 7k.
- All replicas share one disk and loopback.
