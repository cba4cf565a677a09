# A benchmark of Kestrel's shape

**The reference for this shape is commit 2ca34e6**, which added [lasting saves](#saves-that-last) and `scripts/kestrel.sh`. It
has no tuning beyond d587147's. Its storage differs from that by counters, and by three bug fixes (94c454e, d12c591, fc9c931).

The first reference was caca7e7, which added `catena bench kestrel` and had nothing tuned for large values. The figures
before the section on lasting saves are of that commit.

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


## Saves that last
With 500 realms on a disk, 63% of the saves died before their flush, and a trade wrote 10,300 bytes. Twelve machines at
Kestrel's own rate wrote 17,200. A node flushes after 768 MiB of log, which is about 13,000 saves at any rate, and only
5,000 players were online. So a player's saves must lie more than 13,000 saves apart, and the disk has no room for more players.

| Option | Verdict |
|---|---|
| One save a visit | Not built. Nothing would die soon after its flush, where five of Kestrel's six saves do |
| More players online, and saves at random | Not built. By arithmetic a fifth still die with 25,000 online, and more in the hot realms |
| Smaller flushes | Not built. It would measure another product |
| Half of the players online, who save in turn over all realms | Chosen. Two saves of a player lie 25,000 apart, as under a game's timer |

Logins then have to be even over the realms too, or a visit to a hot realm would end before its first save. Trades and gets
stay skewed. With turns and a fixed ring, every save would die in the order of its writing, and whole packs would fall away
with nothing to collect. So a login picks at random among the offline players.

The price is that five times as many players trade, and that a login finds its player less cold. A store that flushes half
as often would defeat the turns at 500 realms, and the report's share would show it.

The reference with 500 realms and files in memory, for 20 s each, at a load average of 110. Only the bytes mean anything:

| Trades/s | Saves dead before their flush | Bytes a trade | Log | Padding | Zeros | Packs | Collection | Rows |
|---|---|---|---|---|---|---|---|---|
| 40,000 | 0% | 14,700 | 6,010 | 410 | 460 | 5,530 | 2,030 | 270 |
| 114,000, overloaded | 3% | 14,100 | 5,960 | 80 | 440 | 5,140 | 2,200 | 230 |

The roofline is the log's 6,000, and collection. The zeros are the log's regrowth after the rest before each rate. The share
is the saves applied less those flushed, so it swings by one flush: a run of 240,000 trades straight after a rest showed 58%.

## The rule on a disk
Six direct writers with no Catena gave a bare sync a wait over 10 ms in 25 of 48 periods of 10 s at 650 MB/s. A rule for every
10 s therefore scored the disk's luck. On a disk the whole run's p99 now counts, and the script times a bare sync beside it.
In memory nothing but the product can stall, and the old rule stays.

## Waves
A wave's saves go through the trades' own clients, since a game server sends both. They fall due at a fixed rate, so that a quicker
store does not get a harder wave, and wait rather than being shed. They overwrite the players' real saves, with a size that follows from
the stamp, so logins and the audit check them with no further code. In a first run at 30,000 trades/s, on the crowded machine, the
trades' p99 was 194 ms in the waves and 56 outside.

PostgreSQL's driver has the same turns, waves and rule. Its number of shards above was chosen in memory, so `run.sh` now takes a list, to choose it on the disk.

## What the generator can offer
Against a throwaway server that answered at once, with no logins, at a load average of 60 or more:

| Its cores | Offered | Answered | Its CPU µs a trade | p99, ms |
|---|---|---|---|---|
| 4 | 150,000 | 150,000 | 20 | 15 |
| 4 | 350,000 | 236,000 | 17 | Overloaded |
| 8 | 150,000 | 150,000 | 37 | 4.1 |
| 8 | 350,000 | 349,000 | 21 | 12 |

So 350,000 needs eight cores or more. The p99s include waits for cores that others were using. In a profile against real nodes, about half of the time was the client's.

1,000 clients with one blocking caller each ran, but made only 3,200 small trades/s on four crowded cores. The clients' watchers took 30% of
the generator's CPU, and polls of the map and their new connections about as much. That is the client's to mend, and the benchmark does not hide it.
