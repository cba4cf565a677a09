# Commits over several partitions

## The problem

A trade between realms took three to five commits and a sweeper. It should be one call, exactly once, and no hot key should make it conflict. The starting design was two-phase commit in which the first partition decides and holds nothing. Its model had passed a million runs. [The architecture](../internal/storage/cross/README.md) has the rules as built.

Unless said otherwise, rates are from three nodes on four crowded cores, with the files in memory, one run of 6 s. They show only large differences.

## Where the code leaves the model

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where holds live | A table in memory, which each flush puts into the meta | Rows. Nearly every hold ends within milliseconds, and would cost a put, a delete and a tombstone. Finding a clash would need the table anyway |
| What a hold logs | Effects and keys | The part's reply too. Only a live attempt can use that, and a read's may have 8 MiB. A new head votes without it, and the home asks again |
| What has a name | Each guest's attempt | The whole call's. Then one guest that gives way costs all 15 their holds |
| After a guest's silence | Ask the others only once it has voted | Try all again with back-off, which holds sound keys again and again while a shard is down |
| A call behind a dead home's hold | Prepares pass it | Strict order. One read of a fee counter would stop all credits for a whole failover |
| A move | Check, get and delete at the source; check and put at the target | Two new operations in the executor |
| Overflow of held credits | Above 2^40, or on a counter above 2^62, a credit is a write | Sums of the held amounts for each key |
| A cut between two heads | Repeats go through any member of the other chain | Watching all links. The service knows only those within chains |

Calls that wait are not parked. Parked calls count against a replica's share, which can be 128 calls, and a hot home has 200 waiting.

## Too many at once

With 65,536 trades in progress on 10,000 players, nearly every key was held, and every Prepare was repeated each 100 ms.

| | Trades/s | CPU µs for each |
|---|---|---|
| No limit | 4,400 | 830 |
| A window at each home, a wait for the home's own keys before any guest is asked, a time-out that follows the usual answer, and a 64-bit sketch of each footprint | 23,000 to 30,000 | 114 to 142 |

Those four went in together. In the profile before them, searches of lines and holds took about half, and the tick a quarter.

The time-out first followed the mean answer. A quarter of the calls waiting for a hot key would then raise it without end, so it now follows the median. No run showed a difference.

## A hot key in a guest

A hold lasts for two commits, about 9 ms on the wide cluster, so a key took about 110 a second. With an auction house as the home, the busiest buyer spent 300 times a second, and the p99 was 93 ms to 2.3 s.

| Option | Verdict |
|---|---|
| The tail sends Vote and Commit | Not built. It saves two hops of eight, and the key would still be too slow |
| Hold an add as an amount, and check its bounds against the others | Not built. A trade also puts the buyer's receipt |
| A Prepare follows the holds of its own home, which knows their fate | Chosen |

With two realms at 8,000 trades/s, in turn and twice each: 1,003 and 821 trades/s before, and all 8,000 after, at a p99 of 9 and 12 ms.

Holds of different homes still take turns, and a trade in one partition still waits for a hold. So crossing trades raise the p99 of the others on hot players. I found no way round that: such a trade returns the counter's value, which only the other home knows.

## Cost in the store

`BenchmarkSpanningTrade` has a head and two other members. Instructions are counted by cachegrind, as the difference between 24,000 and 4,000 trades.

| | Instructions | Allocations | Bytes allocated |
|---|---|---|---|
| First version | 282,000 | 117 | 15,800 |
| Records decoded in place, and holds and decisions pooled | 236,000 | 32 | 5,700 |

What is left is flat. Such a trade has five records, and each is read four times. On a wide cluster its three entries cost more than the store does.

## On the wide cluster

[Performance](figures-of-0.6.0.md#trades-between-realms) has the figures. With no crossing trades, at 60,000/s and in turn, the commit before this work (c3fa5341) had a p99 of 10.5, 9.3 and 9.6 ms, and d4f968df 8.3, 8.6 and 8.7. Other work came in between, so that shows only that the rate has not fallen.

Two aims are missed.

- **With a tenth crossing,** local trades keep a p99 of 10 ms at 50,000 a second on nine nodes. That is 59% of the 85,000 that such nodes have held with none, and the aim is 80%. At 68,000 their p99 is 12 to 18 ms. But this cluster had 16 to 22 ms at 85,000 with none crossing, so on equal terms the share is higher. Its own rate at 10 ms was not found. Twelve nodes of an earlier build had 12 to 14 ms at 50,000.
- **With all crossing,** the peak is 1.7 times PostgreSQL's, and not four times. Its batches share one prepare among many trades, while each trade here has its own hold, decision and four messages.

| Peak on 24 cores, steps of 2 s | Trades/s | CPU µs for each |
|---|---|---|
| Twelve nodes, 60 shards, TLS, when this protocol was new | 160,000 to 179,000 | |
| The same on another host, now that parts are kept for `half-applied` | 158,000 to 162,000 | 143 to 148 |
| Six nodes, 12 shards, one client, no TLS. Up to 6% of the calls failed | 214,000 to 222,000 | 94 to 99 |
| PostgreSQL: one lane a shard, batches of 512 | 78,000 | 50 |
| Four lanes, batches of 128; of 512 | 51,000; 82,000 | 85; 42 |
| Eight lanes, batches of 32 | 96,000 | 149 |

Four times would need 63 µs a trade. Even the narrow cluster, with its larger batches, takes half as much again, so no tuning was tried. I guessed that it would take one hold and one decision for a batch of trades between two shards. [Cheaper holds](cheaper-holds.md) goes on from here.

## The checks

The simulator's model knows nothing of holds. It runs each whole call on one database at the moment when the call's entry commits, and wants the same answer. `scripts/remove-rules.py` removes each rule in turn.

The simulator noticed all of its 35 removals, the rarest at seed 1,372. Time-outs hide some rules of fairness from it, so scripted tests stand for eight more.

## What went wrong

- A Prepare that had waited for the disk and then for a hold kept its request in a buffer that had been given back. It ran another call's operations. The first run of `promisecheck` showed it.
- [An empty shard had no tick](bugs/empty-shard-keeps-read-hold.md), and [repeats outran a slow chain](bugs/repeats-outrun-a-slow-chain.md).
- Only a sleeping call could expire. In one seed a call was parked for the disk again and again, because its own repeated votes caused a flush each time. It held its guests' keys for a minute.
- The room for waiting calls counted bytes. So one large call crowded out its own parts on the same shard, and could never apply. Each call now counts for at most 8 KiB of it, and a large hold gives way only to older calls.
- Reads whose holds overlapped kept a due key from ever expiring. An expiry now waits in line as a write. The first fix turned such a read into a write, which let a condition follow a hold and see a version that did not exist.

## After a loss

`catena half-applied` first read the change feed. That is off by default, so an operator who had not planned for a loss could find out nothing.

| Option | Verdict |
|---|---|
| A record of each part among the expiring IDs | They last only for the ID window, which an outage that ends in `accept-loss` may well outlast. And they do not say what to undo |
| The feed on by default | Costs every trade a sixth more instructions |
| A feed that is off still keeps the parts, and nothing else | Chosen. Tables, floors, snapshots, checksums and the giving way on a full disk are the feed's own. A local trade leaves no record |

A feed's records must follow each other with no gap. So while it is off, its end is the last part's version and not the shard's. The command asks each shard for what that shard has applied, and follows no range: a forced recovery can break the trail of a move, and the count needs no order.

`BenchmarkSpanningTrade` went from 205,000 to 229,000 instructions, by cachegrind as the difference between 16,000 and 4,000 trades, once each.

## Full disks

A read's holds are logged, so an exhausted disk refused reads over several partitions. Each option had 128 callers for 25 s on three nodes, once, on a crowded machine. One node had 4 MB of reserve left, and lost whatever it freed.

| Option | Reads answered | Reserve used |
|---|---|---|
| Refuse | None of 880,000 | 2.4 MB, since a refusal waits for an empty entry |
| Log the holds anyway. I had guessed that they cost little more than a refusal | 33,000 | All within 2 s. The node stalled, and its chains with it |
| Vote with no hold, and ask again after the read's instant. Chosen | 505,000 | 2.4 MB |
| Have the client read those partitions alone, before and after the rest | Not built. It needs the splitting and joining in the client too, and a refusal first | |

Comparing two replies would miss a key that came and went. The shard's version does not, and it stands still there because the shard takes no writes. The simulator lets such a read fit any state since its arrival, and 4,000 seeds pass. It did not notice in 1,800 seeds that the comparison was removed, so a scripted test stands for both new rules.

A decided part was always applied, whatever the disk's state, but only the slack and the reserve stood behind it. Holds now count twice as unwritten bytes, for the log and for a table, so they lower the room and get backing.

A value that moves in is not in the hold, since the guest learns of it only with the Commit. These were weighed on paper.

| Option | Verdict |
|---|---|
| Count the limit of 1 MiB for each such hold | A thousand item trades behind a stalled home would set 2 GB aside, and could close a small disk |
| The home reads the value before it asks | It knows only its own partition's, and holds nothing meanwhile |
| **A hold has room for 4 KiB, and the home asks for a new one if the votes show more** | Chosen. It is the same step as giving way to an older call. A larger value costs one more round to the guest, which I did not time |
