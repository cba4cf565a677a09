# Cheaper holds

[Commits over several partitions](several-partitions.md) missed two aims. With a tenth of the trades crossing, the others broke a p99 of 10 ms too early. With all crossing, the peak was 1.7 times PostgreSQL's, and not four times. The guess was that holds had to be batched.

## What a crossing trade costs

A throwaway counted these at the peak of twelve nodes with 60 shards, with 65,536 trades in progress. It had the changes below.

| For each trade | The least | Counted |
|---|---|---|
| Letters | 4 | 5.0, of which 0.6 are repeats and 0.17 urgent votes |
| Records, each read by the head and by three members | 5 | 5.1, of 690 bytes in all |
| Runs of the executor | 4 | About 5, since it queues 0.96 times |
| Looks at whether a call is blocked | 3 | 4.1. Before, on three nodes, 25 |
| Entries | | 0.08 |
| Packets between nodes | | 0.15 to 0.2 |
| Goroutines | 0 | 0 |

So entries, syncs and packets were shared already. The time went into searching the lines and the holds, a quarter, and into four tables of holds and decisions, a sixth.

## Why holds are not batched

This was computed, not built. An entry has about twelve trades, whose guests lie on 59 other shards, so a batch between two heads would have 1.1 trades. Gathering eight would take each pair over 100 ms.

Even a full batch would share only names, tickets, letters and places in the tables, which are about a fifth of the profile. Each trade would keep its ID, keys, effects, outcome and runs. And three Prepares in ten meet a held key, so nearly every batch would have to split.

## Each change

CPU is for three nodes, six shards and the load on three crowded cores, with `bench trade --cross 1 --realms 100 --clients 8 --in-flight 6500`. The six builds took turns, three times for 5 s. Each row adds to those above, and the ranges of neighbours overlap. Instructions are cachegrind's for `BenchmarkSpanningTrade`, in which nothing clashes, with the collector off.

| Change | µs a trade | Instructions | Allocations |
|---|---|---|---|
| Before | 92, 94, 94 | 176,000 | 40 |
| Holds and waiting calls are found by key, and a call stands behind one obstacle | 88, 85, 89 | 166,000 | 40 |
| A call passes a credit whose vote has not left | 82, 86, 89 | 166,000 | 40 |
| Members keep holds and decisions encoded until asked | 71, 82, 83 | 162,000 | 40 |
| Attempts are in a table with linear probing, not in Go's maps | 62, 72, 77 | 157,000 | 40 |
| Turns are used again, letters prefetch, and a head whose answers are slow ticks less often | 65, 68, 69 | 150,000 | 8 |
| A short string is read without a second call | Not timed | 146,000 | 8 |

Hot keys gain most. These are one run of 3 s each on those cores, with 4,000 trades in progress, before and after all the changes.

| Trades/s | Before | After |
|---|---|---|
| All cross between two realms | 2,000 | 10,000 |
| An auction house and two realms | 1,000, and 9,227 calls failed | 12,000 |
| An auction house and 50 realms | 20,000 | 30,000 |
| A fee counter and 50 realms | 30,000 | 38,000 |

## Passing a credit

A hold lasts for eight hops: three for the guest's commit, the vote, three for the home's, and the Commit. In Kestrel's shape at 72,000 trades/s with a tenth crossing, I compute that 3% of the local trades meet one, nearly always a credit on a seller's gold. That alone decides a p99.

| Option | Verdict |
|---|---|
| A trade passes any held credit | Wrong. The credit's commit may have been answered before the trade began |
| It is logged for both fates of the hold, and answered once that is known | Not built. It would hide the whole wait, but needs a record whose outcome is open, in the IDs, the feed and the backups |
| The guest drops a hold whose vote has not left, and prepares again | Not built. It serves any hold, but costs two more records, and ends the hold's followers |
| Tails send Vote and Commit | Not built. It saves two hops, and a vote could no longer be taken back |
| **It passes until the vote has left, and the vote then waits for its entry** | Chosen. No record and no letter changes |

That removes the three longest of the eight waits. On three nodes, a third of the clashes passed. On the wide cluster the host was too noisy to compare p99s, so these compare local trades with the gets of the same step, at 50,000 to 72,000 trades/s. They leave out one run of each build that the host overloaded.

| A trade's p99 less a get's, ms | Steps of two runs |
|---|---|
| Before | 1.7, 1.1, 3.3, 2.6; 1.3, 1.0, 2.7, 2.0 |
| With the first two changes | 0.7, 1.1, 1.0, 1.1; 0.3, 0.4, 1.4, 0.4 |

The simulator passed 5,000 seeds, with new calls that aim at held credits. It noticed the removal of each of five rules, the rarest at seed 383. Scripted tests stand for three more, on overflow and on how often a vote is taken back.

## Tried, and not kept

These were switches in a throwaway.

| Idea | Result |
|---|---|
| A window of 384, in which calls that wait for a hold stay | On the wide cluster 200,000, 204,000 and 210,000 trades/s against 185,000, 212,000 and 203,000. But 8,000 to 23,000 calls were turned away |
| No wait for the home's own keys before the guests are asked | A fifth of a run less for each trade, and no gain that showed in one turn |
| Four, two or one small entries in flight, and not 16 | Up to half the entries, and 78 to 89 µs against 76 and 84 |

## Against the aims

[Performance](figures-of-0.6.0.md#trades-between-realms) has the figures, of commit 2195ac9d.

- **With a tenth crossing,** 72,000 trades/s held on two clusters of three. Those two had room left at 90,000 with none crossing. Neither limit was found there, so a share of 80% on equal terms is not shown.
- **With all crossing,** 30,000 held on all three.
- **The peak is missed:** 2.4 to 2.8 times PostgreSQL's, which was not run again. That build also has other work, and a calmer host. Straight after these changes the peak was 181,000, 210,000 and 207,000. Just before them, on another host, it was 132,000 and 146,000, and 37,000 while the host stole 60%.

## What stands in the way

On the wide cluster a crossing trade takes five times the CPU of a local one: 108, 109 and 124 µs against 21, 21 and 26. Four times PostgreSQL's rate would need 60. Beside copies of memory, no function has 3% of the profile. Heads take 43%, applying a fifth, sockets and TLS an eighth, and flushes 9%. It would take fewer runs and records for each trade, which is another protocol.

## Wrong guesses

- I expected the index by key to save the quarter that the searches had. It saved a fifteenth in the table above, and a fifth in one run with 15 shards.
- I took one slow node for the limit of the wide cluster. All twelve had about as many calls waiting.
