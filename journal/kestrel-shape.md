# A benchmark of Kestrel's shape

**The reference for this shape is commit caca7e7** (caca7e793c02ac08878623f83c977dbb9005fe44), which added
`catena bench kestrel`. Nothing in it is tuned for large values. Beside the benchmark, its storage differs from 659e095
by two metrics, a check at start-up, a share-out of open files, and compactions that give deleted data's space back.

## The problem
The headline was for a million small players in memory. Kestrel's have 75 KB each, and save and log in beside their
trades. A throwaway patch had shown about a fifth of the headline and 22,500 disk bytes a trade on such data, with its
audit turned off. From that patch come the sizes, the sliding tenth, and the idea of cutting values from one buffer of noise.

All figures below are single runs on a 32-core machine that others were using, with a load average of 10 to 130. They
steered choices, and are no results.

## Who is online
The patch slid the window by the clock, and read any player for a login. Then the number of cold players a trade depends
on the rate, and a login warms nobody. Here each login slides its realm's window by one, when it has ended. So a visit
has 180 trades and 6 saves at any rate, and nobody trades before having been read. At Kestrel's 400,000 trades/s and
4 million players online, that is a visit of 30 minutes with a save every 5.

The benchmark has 15,000 players online, so its time runs much faster: at 50,000 trades/s a player saves every 9 s. Many
saves die in memory, which real ones would not. The report gives that share for this reason.

## Checking reads while writes are in flight
| Option | Verdict |
|---|---|
| Compare with the ledger only when nothing trades, as `bench read` does | Checks nothing here |
| Record a history, and search for a linearization | Not built. It would need every one of hundreds of thousands of calls a second |
| Keep the newest version and a digest for each changing key | Chosen. It costs a lock and a comparison, and catches stale values and two values for one version |

The chosen way misses a wrong value with a plausible version if a newer write is acknowledged before the two answers
can be compared. Saves and inventories do not depend on that, since their bytes follow from their owner.

The patch gave every player the same bytes, so a foreign value would have passed. Now a hash of the owner picks a place
in 64 MiB of noise. With these checks the generator took 4.0 cores at 223,000 trades/s, and 1.5 at 20,000.

## What "level" means
Compactions make size and debt swing, so the first and last samples say little, and the means of the two halves are
compared. A limit relative to the bytes written was considered and dropped, since it is kindest to the store that writes most.
The log is left out because it has a cap, and on small data it grows for the whole run.

The reference, with 400 realms on 4 shards, files in memory, and steps of 120 s straight after `--age 2`:

| Trades/s | Disk bytes a trade | Debt, GB | Its growth, GB | Disk use over live data |
|---|---|---|---|---|
| 5,000 | 74,300 | 24.2 | -7.0 | 2.7 |
| 13,000 | 34,500 | 13.3 | -4.9 | 2.4 |
| 25,000 | 20,600 | 2.2 | -0.4 | 1.8 |

**A wrong guess:** that a short rest would clear the ageing's backlog. Compactions are paced, down to 24 MiB/s a node, and
took over five minutes. Only the last row is a steady state. A falling debt still counts as level, since it flatters nothing.

Short steps flatter this shape, so the search may retreat far from them. Its retreats double, which could leave a score
40% or more too low, so it now bisects again with full steps.

## PostgreSQL
It has a driver of its own, since a module that shared the benchmark's code would have to follow every dependency of the server.

The p99 of trades in ms, with 300 realms, files in memory and steps of 12 s:

| Shards, lanes of each | 20,000/s | 50,000/s | 60,000/s | 120,000/s |
|---|---|---|---|---|
| 2, 3 | 10.0 | 14.8 | | |
| 3, 2 | 9.3 | 17.3 | | |
| 3, 4 | 10.7 | 18.4 | | |
| 4, 1 | | | 16.6 | 102 |
| **6, 1** | 7.6 | 11.6 | 14.3 | 33 |
| 6, 2 | 8.3 | 12.5 | 14.2 | 42 |
| 12, 1 | | | 15.5 | 45 |

The first default was 4 lanes, on the guess that more connections would shorten the queues. They cost CPU, since each
batch is smaller: 354 µs a trade against 263 with 2 lanes, at 20,000/s. On the shared disk the same setting gave 117 and 38 ms
in two runs, so the choice could not be checked there.

Ageing at full speed outran autovacuum, and left the tables at 1.92 times the live data. With a vacuum after each tenth
they stay at 1.24. The stored function was not tried, since it was slower on the reference trade.
