# Where a crowd's time goes on one machine

The job is `scripts/crowd.py`: nine nodes of 2 cores, 1,498 clients in 14 loaders, TLS, and the files in memory. **Before** is 5e98a972. **After** is d1cd7499, with [datagrams](datagrams.md), the tail's answers and a throwaway's timeline. It changed between two [rules for the period](pace-of-a-crowd.md#the-period) every 200 ms. Each is one cluster on the same virtual AMD EPYC, and the second ran above other work. Each rate is about where the p99 passes 10 ms.

## The table

| | Before, at 84,000 trades/s | After, at 133,000 |
|---|---|---|
| **A trade's CPU,** with its gets, saves and logins | 155 µs | 105 to 110 µs |
| **The limit** | 65 µs, so 277,000 trades/s on 18 cores | The same |
| Times the limit: CPU; rate | 2.4; 3.3 | 1.7; 2.1 |
| A trade: typical; 90%; the slowest 1% | Not kept; not kept; 10.4 ms | 3.1; 5.4; 10.4 ms |
| A get | 8.7 ms for the slowest 1% | 3.5; 6.0; 11.0 ms |
| A trade between realms | 18.9 ms | 7.3; 11.0; 18.5 ms |
| The loaders' p99 for trades: half; 90%; the last | Not kept | 10.2; 11.7; 12.4 ms |
| Cores that a node used: the least; the median; the most | 1.41; 1.52; 1.77 | 1.30; 1.62; 1.79 |

The limit is an estimate from another machine, a Xeon: 11 µs for the calls' packets, 5 for the chains', 7 for the saves' transport, 8 for the log, and 35 for the store and trades between realms.

The rest is from 4 s of `perf` on the nodes' 18 cores, with the kernel. It includes the membership service and other programs, so it adds up to more than the first row.

| Share of the cores; µs a trade | Before | After |
|---|---|---|
| **Sending and receiving** | **33%; 70** | **34%; 46** |
| Answers to clients, with their delivery on loopback | 16.2%; 35 | 15.3%; 21 |
| Reading streams and datagrams | 11.0%; 24 | 12.4%; 17 |
| Writing to peers, and queues of streams | 5.5%; 12 | 6.3%; 8 |
| **Computing** | **36%; 77** | **39%; 52** |
| The store: executing, applying and reading | 12.9%; 28 | 17.8%; 24 |
| Chain and replica code | 10.1%; 22 | 12.2%; 17 |
| The loops, their prefetching, and Go's scheduler | 10.5%; 23 | 5.7%; 8 |
| Membership, garbage and the rest | 2.7%; 6 | 2.8%; 4 |
| **Files** | **10%; 22** | **10%; 13** |
| The log and its drafts | 5.8%; 12 | 4.8%; 7 |
| Flushes and the collector of packs | 4.3%; 9 | 5.0%; 7 |
| **Idle,** waiting for the next round | **21%** | **18%** |

## Why the last were last

At 133,000/s the usual 200 ms had a p99 of 8 ms, and 1.4% of all trades and gets took over 10 ms. These are their shares, by what else happened in the same moments.

| | Percent of all trades and gets |
|---|---|
| The call's own loader was over 3 ms late. Other work shared its core | 0.60 |
| A node had a task of over 3 ms. In other runs that was mostly a loop without its core | 0.43 |
| The one garbage collection of those 33 s | 0.20 |
| None of these | 0.13 |

## What stands in the way

- **A collection on a node that has no slack.** With 1,498 clients one takes about 300 ms of CPU: 150 to mark, 70 in the loops' write barriers, and 90 to sweep. Most of the objects belong to connections. At 140,000/s the busiest nodes used 1.8 to 1.9 cores, and one that collected then stayed behind for up to 3 s, with waits of a second. A node makes 10 to 13 MB/s of garbage, from dozens of places, and has room for about 80 s of that. So one of nine collects in most steps of 10 s. [No setting of the scheduler helped](pace-of-a-crowd.md#tried-and-not-kept). Fewer objects for a connection would.
- **The busiest node** has 10 to 18% more to do than the mean. Each has five heads and four to six tails, but shards differ, and a tail now sends the answers to writes as well as to reads.
- **Gets miss before trades.** A get passes the tail twice, and waits for the slower of two peers between. It so takes about half a millisecond longer.
- **The rest is flat.** An answer's way through the kernel is the largest part, and on loopback the node pays for its delivery too. No function of the node's own has 2% of the cores.
