# A rack's restart beside weak machines

## The problem

The second upgrade of [120 machines](scale-runs.md), at afbf6c5f, shed about 175,000 calls of 0.5.0's clients, with waits of 5 to 10 s. The members were new from before the first rack.
No node was called slow until the last rack had returned, no snapshot was sent, and no chain was reported as closed for much over a second. `catena wait` ended only once the last joiner was full.

The chains that stood had one of a few machines whose cores were full, through their hosts and their tunnels. Three had 0.1 to 0.3 of four cores idle, and turned calls away before any restart. A rack's absence then gave them more to do:

- **Gaps.** Joiners fetched from the tail. Of the 45 joins that took over 3 s, every one had a weak machine as its tail or as its joiner. One such tail sent 33 to 47 MB/s for 8 s, against a usual 17.
  A source of 0.5.0 does not yield to a queue.
- **Stand-ins.** One of them got 14, where the mean was five.
- **Clients.** A middle member becomes a head or a tail.

The logs name no shard for a shed call, so this rests on the nodes' refusals, their joins and their counters. The last rack's turn had only new sources, and still shed about 32,000.
My first guesses, cold caches and a wait that ended early, left no trace.

## On one machine

Eight nodes in four racks had 40 shards, in Kestrel's shape. All that one node sent and received shared one capped queue, and another rack was away for 3 s. The detector was patched to call nobody slow, as had happened there.
The three cores were crowded, and a queue near its limit is chaotic: runs of one build differ fivefold. Each figure is a run's longest wait in seconds, with its failed calls in brackets. All audits passed.

| The cap is on | Before | Change | After |
|---|---|---|---|
| Bytes, at 125% of the calm use. Nodes and clients of 0.5.0, 8,000 trades/s | 10.1 (75,054), 8.7 (487), 10.1 (86,354) | The quicker source, with the two that lost below | 1.4, 5.5 (4,129), 0.8 |
| Bytes, 62 Mbit/s. 0.5.0, 4,000 trades/s | 4.4 (358), 3.2 (86), 0.5 | **The quicker source** | 0.6, 0.7, 2.2 |
| Bytes, 56 Mbit/s. All new | 1.5, 1.3, 2.5, 2.0, 6.3 (136), 3.6 | The quicker source alone | 5.7 (2,199) |
| | | And any node that lags goes to the middle | 10.1 (7,844), 10.0 (1,114) |
| | | **Only if it began to lag with whole chains** | 4.3 (89), 1.7, 1.2 |
| Packets, each charged 1,500 more bytes. All new, 30 clients, with the quicker source | 5.5, 7.9 | **A node that lags goes to the middle** | 1.8, 3.4 |
| | | It gives up only its heads | 7.6 |

The last two runs of the second row also had the rules for a node that lags. So the quicker source helps while sources are of 0.5.0, and shows no clear gain among new ones, which yield by themselves.

**The middle** has no clients, and most of a node's packets are theirs. But it sends more bytes than a tail, and the new epochs have to open through the queue. So it loses where a repair's bytes have filled a link, and is kept for nodes that cannot do their ordinary work.
The rules against stand-ins and many gaps on such a node were on in all those runs, and were not measured by themselves.

## Two that lost

| Change | Runs in pairs, without; with |
|---|---|
| A new epoch sends only the newest 128 KiB unasked, and not all that is uncommitted, twice (54431325) | 1.3, 1.4; 3.9 |
| Reads start further rounds of confirmations every 125 ms, so that a slow member does not pass for an overload (7c71f300) | 1.4, 2.9; 2.4, 4.7 |

I had expected most from the first, since each epoch can triple a shard's queue. It saved no bytes, and I take it that the successor mostly lacks those entries and now needs another round trip through the queue. The shards had a sixth of the real ones' traffic.
With the second, waits grew and trades failed in the place of reads. With both, five runs of new nodes at 110% of the calm use waited 2.0 to 10.0 s, against 3.3 to 8.6 in three without. Ten runs in which the cores were full are left out.

## What remains

A node that stays weak gets its roles back each minute, and loses them about a second after it lags again. The other faults that these runs left led to [one ranking of nodes](bugs/weak-nodes-and-stopping-racks.md).

Two cases have marked tests in `plan/starved_test.go`, and no ranking cures them:

- **A node that lags while a rack is away.** Its chains have two full members, so it is a head or a tail until a third has the shard. Only a chain with one full copy would avoid that. I built nothing.
- **Half of the nodes starved.** I put six of twelve on one core beside 24 busy loops for 25 s. At a niceness of 0 or 10 none was replaced, and calls waited for up to 1.9 s. At 19 they hardly ran: there were about 70 epochs, and waits of 27 s. I had blamed the epochs. But with all twelve starved so there was none, and calls waited for 25 s too. Some shards have every copy on such nodes.
