# Slow racks, and weak machines among noisy ones

## The problem

A model tester gave one rack of four syncs of 40 ms. It kept its places, the trades' median went from 1 ms to 56, and the status showed no problem. One such node was replaced in a second.
The detector excused whatever most of a rack shared, since a rack may be far away by design.

On 120 machines, a few whose hosts took their cores had decided whole runs. A node [lagged](weak-machines.md) from 50 ms on, and two that read 47 were missed for 11 and 23 s. The middle of their chains did not cure them, and some left and returned again and again.

## A rack

Deleting the excuse was not enough. Each row is one rule, with what happens in the planner's model (`repair_slow_rack_test.go`) when it alone is taken out.

| Rule | Without it |
|---|---|
| A rack is replaced if two others have the nodes and the cores | With the old excuse, only a lossy rack leaves |
| Otherwise it stays, and so does a distant one whose chains would lose a rack | A third zone loses its data for being far away. The first rack to feel an overload is evicted |
| The worst rack counts as one node towards a strain | The rack and two noisy nodes are over a third of twelve, which excuses 16 times their waits |
| A node's peers are those of other racks | The same five set the limit |
| A whole rack is held against its peers' present readings, and not their last minute's | After a delay of all disks it is excused for most of a minute |
| A node that is as slow as ever returns only after its peers have been so for 5 s | It returns for each passing delay of the others |
| Peers are sampled by a golden stride | In a rack of 40 whose nodes came in a row, most saw only each other. The comment had claimed an even sample |

**Whatever is slow is named.** A second comparison knows no excuse, takes the best third of the nodes, and decides nothing. It covers half of the nodes, one rack of two, and a busy shard. A cause that all nodes share has nothing to be compared with, and is not named.

I considered calling every slow rack slow and letting the planner keep it. But a slow node joins no chain, so a distant third zone would never have returned from a restart.

### On real processes

Twelve nodes with 48 shards had 1,500 trades and as many gets a second, on five cores and a disk that other work shared. The calm median was 2 to 3 ms. Each case ran once, no call failed, and the audits passed.

| One rack | Out of all chains after, s: of four racks | Of three |
|---|---|---|
| Syncs take 40 ms | 1.6, and once not in 15 | 1.1 |
| Packets are 40 ms late | 1.1 | It stays, and is named |
| It loses 1% of its packets | 8.4 | Not run |
| 2 to 5% | 2.0 | 2.1, 1.5 |
| 10, 20 and 40% | 1.4, 5.0, 2.2 | Not run |

The runs were of builds on the way, and two rules came from them. After the 1.6 s the rack returned for a while, and once it was named but not replaced. The shared disk had slow spells in both, which I take for the cause: the model shows both, and the fifth and sixth rules end them there.
A loss of 1% is the floor itself. It moved the p99 from 10 to 16 ms, so I left it.

### Wrong at first

Leaving out a node's own rack evicted the wrong one of two. Both measure the same loss, but the far rack's heartbeats are late, so the near one was compared with readings from before it. With one other rack, a node's own counts again.

## A weak machine

| Before | Now |
|---|---|
| A node lags from 50 ms | From four times the median node's round trip, and twice its peers' worst |
| After 20 s in the middle of its chains it is replaced, if it is at four times its peers' worst | After 5 s, at twice |
| It is tried again after at most 10 s | After a second, then 30 s, and twice as long each time. After the grace period its shards are rebuilt elsewhere |

In the model, a node at 47 ms among peers at 5 to 20 was never replaced, and now is within 6 s. It needs both of the first two changes. None of the three has been measured on real machines by itself.

My first version applied the second row everywhere. On twelve machines that all lost 1% of their packets, the busiest node had round trips of 3.3 s and its peers of up to 0.8. That is an overload, and a stand-in only gets the queue.
So twice is enough only while the peers stay under 50 ms, and the 5 s grow to 20 with the cluster's strain. That node was at just over four times, and would still be replaced.

## Not done

- A move that did not help is undone only if the peers then look as slow.
- With half of the nodes starved they are named, and [calls still wait](weak-machines.md#what-remains).
- A brief slow sync still reaches the caller. That needs a second log.
