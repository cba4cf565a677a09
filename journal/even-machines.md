# Placing shards by bytes and calls

## The problem

Placement counted replicas. With 1,000 uneven realms on 120 nodes, the fullest machine held 1.7 to 6 times the mean.

## The design

A shard has a weight: its bytes, and its writes and reads, of which a head's writes count threefold. A node's *excess* is the square of what it
has beyond its fair share, for bytes and for work. A heavy node reorders a chain or gives a shard away if that lowers the sum of the excesses by
more than the copy's price. The old evening of counts goes on, but never raises that sum. So the two cannot undo each other, and a new node still fills up at once.

| Option | Verdict |
|---|---|
| One objective for counts, bytes and work | Counts must come out exact, and weights need slack. An empty cluster, whose weights are noise, would also be placed by them. Not built |
| A moving average of the rates | A spike of 50 times for 10 s shows in it for minutes. Not built |
| The least of the last readings | One failover's dip would hide a shard's load for the whole window. Not built |
| The lower quartile of twelve readings | **Chosen** |
| Weights in the replicated state | It would be a stream of Raft entries. A new leader instead uses the nodes' first reports to refuse changes, and makes none of its own until it has twelve readings |

Rates stand still while no node is busy. Otherwise each night would even the counts, and each morning copy the shards back.

## Measured

In the planner's model, with 120 nodes, 600 shards and 1,000 realms whose bytes and calls follow one Zipf law. Each figure is the highest node over a
bound that no placement can beat: the mean, or the largest shard. These are `TestUnevenRealmsLeaveEvenMachines`, with one draw each.

| Zipf | Bytes, before and after | Work | Copies, of 1,800 | Most neighbours, from 14 |
|---|---|---|---|---|
| 0 | 1.40, 1.12 | 1.49, 1.11 | 111 | 16 |
| 0.5 | 2.05, 1.12 | 2.10, 1.10 | 207 | 17 |
| 0.8 | 1.60, 1.00 | 1.40, 1.00 | 319 | 22 |

At 0.8 the bound is the largest realm, whose three nodes end up with nothing else.

One run on nine real nodes with 36 shards, 60 realms, 15,000 trades/s and `--stand-in-grace 24s` went from 1.41 and 1.53 times the mean to 1.10 and 1.08. No call failed,
and the longest trade took 28 ms. Most of that took 8 s, and two more small rounds of moves followed, since shards of 100 MB swell and shrink with their dead saves.

## It did not settle on 120 machines

In seven minutes with a bulk load, several steps of trades and a flapping rack, it began three waves of about 50 to 60 moves, and several smaller ones. The last large one began while the rack was away.
The model had only ever had constant loads. Once it had others, it showed four causes, each with 24 nodes and 120 shards.

| Case | Cause | The change | Chains changed, before and after |
|---|---|---|---|
| Traffic stops and starts, at different moments on each shard | The quartile is one reading, and each step takes it through the ragged one | Weights are renewed only while three of four totals are within a sixth of the newest, and only from those readings | 88, 0 |
| A bulk load | The quartile was the sizes of 100 s before, when the loaders were unevenly far | The same | 102, 0 |
| 100 readings that waver by a tenth | A node stopped just under the line at which it starts | It starts at 1.18 times its share, and stops at 1.12 | 64, 4 |
| A rack is away | Only a quarter of the shards can move, and not to that rack | Nothing moves for its weight while an eighth of the nodes are away | 21 copies, 0 |

The price is evenness. The first table's rows now end at 1.12, 1.18 and 1.00 in bytes, and 1.17, 1.14 and 1.00 in work. A cluster whose total never holds still is evened by counts alone.
The 120 machines logged no weights, so that these were the causes there is an inference from the times of the waves.

The readings also spanned half a grace period at first. With a grace of 3 s they were an eighth of a second apart, and a busy cluster moved shards for ever and was never whole. They now always span 150 s.

## Left out

Nodes count as having equal cores. A head that takes over in a failover is still chosen by counts.
