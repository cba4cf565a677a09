# Placement and the membership decisions

**Superseded in part.** Placement now also follows [bytes and calls](even-machines.md).

The code is `internal/membership/plan`. Every time below comes from that package's
model of nodes: 10 ms ticks, 50 ms heartbeats, and no delay in Raft or the network.
So a wait is the planner's share of a client's wait, not the whole of it.

## One mechanism: a shard has a home

The service must handle stand-ins, returns, rebuilds, drains and new nodes. Each shard
stores a **home**: the nodes that should hold it, head first. One function moves the
members towards the home. Everything else only edits the home: the end of a grace
period, a drain, the balancer. The home also keeps the order, so heads are as even
after a restart as they were before it, with no further step.

A returning node replaces its stand-in in a single epoch. Nothing commits in that epoch
until the returning node has logged it, so writes stay on three disks throughout.

## Failure detection: fast eviction against false eviction

A node has failed when the leader has lost it (closed connection, or 250 ms of silence)
**and** a neighbour has too. I took out each safeguard in turn and ran the tests.
[Probes](failure-detector.md#probes-instead-of-rounds) have since replaced the round of heartbeats.

| Variant | Killed | Silent | Stalled disk | What else happened |
|---|---|---|---|---|
| As built | 100 ms | 330 ms | 370 ms | No new epoch in five kinds of disturbance of healthy chains |
| No second witness | 90 ms | 330 ms | 370 ms | Two of the five caused 10 and 93 needless epochs, in 16 chains |
| No wait for a round of heartbeats | 90 ms | 310 ms | 350 ms | Nothing that the tests see |
| No back-off | 100 ms | 330 ms | 370 ms | One lasting cut caused 2,880 epochs a minute; the test allows 48 |

The witness costs 10 ms, so it stays. The round of heartbeats costs 20 ms, and I measured
no gain from it. It stays on an argument only: without it a stand-in is chosen from the few
nodes that happen to have answered first, whatever their rack or load.

The planner's clock moves at most 100 ms between two calls, so a paused leader counts its
pause against nobody. A node that asks to leave costs its chains 20 ms.

With a cut between two live nodes, either report may be wrong. The end with more such
quarrels goes. Once they are no longer neighbours nobody reports the cut, so the planner
remembers the pair for one grace period. A lasting cut is still retried at most every
30 s until then, and each try stalls the chain for up to 500 ms.

## Copysets

The first placement gives each group of three nodes several shards, in rotated orders, which
also gives each node of the group equal heads and tails. At 120 nodes and 600 shards, no node
had more than 14 neighbours over 20 seeds. With one shard per group, one node had 29 in the first seed.

A pick weighs the chain's neighbours and a sample of 128 nodes, so its cost does not grow with the cluster.
The table gives the worst gap between the busiest and the idlest node. No chain had two members in a rack.

| Nodes / shards | Seeds | Replicas | Heads | Tails | Most neighbours |
|---|---|---|---|---|---|
| 5 / 16 | 50 | 1 | 1 | 1 | 4 |
| 120 / 600 | 20 | 2 | 2 | 2 | 14 |
| 4,000 / 5,000 | 2 | 1 | 2 | 2 | 8 |

I expected a gap of at most 1 in replicas, and wrote the test that way. It failed at 120 nodes.
Every step of the balancer must gain something, and closing that last gap can take two
moves of which the first gains nothing. I accepted 2, out of 15 replicas a node.

When a head fails, the survivor with less to do takes over. With one rack of four away, the gap in
tails was 3, against 5 when the next in line took over. The gap in heads was 4 either way.

## Moves

The first balancer (f7442b5) moved a shard whenever two nodes differed by two. Growing from
12 to 16 nodes then took 144 copies where 88 would do: while the new nodes were throttled, old
nodes traded shards among themselves. Making the moves across the mean first (3a4c93c) takes 91.

A node receives two copies at once. Two cases skip that queue: a chain with one full member,
and a node that was full and still has its disk, which needs only some log.

## A rack of 30 nodes vanishes five times

The longest wait was 330 ms, and no snapshot was copied. The first failure took 11 Raft entries.
All chains were whole 0.1, 0.5, 1.1, 2.0 and 4.1 s after the five returns; the growth is the back-off.

## Letting a rack back in

A return used to start an epoch in every chain at once, and each chain takes no writes until its epoch is recorded as open. On 1,000
machines that cost 307,000 errors, more than the rack's loss had. Now at most 128 working chains are between epochs, and a node enters one
at a time. Both limits wait for an epoch to open, not for a time, so they follow the speed of the leader. The gaps that a node fills at once
start at two and grow by two a second, so that slow ones cannot put off the last chain for long.

1,008 nodes were whole 3 s after a quarter returned. 2,592 on full machines made 190 chains whole a second, which only just fits 30 s.

A node that was silent also waits 500 ms. In one run a return stalled chains for 1.7 s. My reading is that a node which learns of its eviction and its return in one
step sees the same neighbours, and keeps links that are in TCP's back-off. The next run's returns cost at most 0.8 s, but that is one run, and no proof.

## Recovery

Before it orders an assembly, the planner checks that the reachable pieces cover the history without
a gap. If they do not, the shard waits and names the nodes that may have the rest. It also refuses
when any database is ahead of the highest report, which proves that too many disks are old.

Five planted faults each failed at least one test: a claim from an old epoch, a claim from an old run,
one restarted disk taken as enough, a wiped disk trusted, and a damaged replica trusted. So did a drop
order before the chain is whole. The scripted test for the old run missed its fault at first, because its next
report overwrote the late one; it now lets the planner act in between.

10,000 seeds of random faults pass. They found one weakness: drop orders for nodes with no copy
ended by a timer that each change restarted. Orders now follow the nodes' reports alone (244843f).
The protocol simulator found another: a shard that had never opened waited for ever for a node with
a damaged copy. Such a node now joins as a joiner.

## Cost at 5,000 nodes and 20,000 shards

`go test -run xxx -bench . -benchtime 1x -count 3 ./internal/membership/plan`, on a busy AMD EPYC machine:

| Work | Result |
|---|---|
| One idle second: 20,000 heartbeats, each followed by `Plan` | 6 to 11 ms |
| The first placement | 320 to 360 ms |
| A quarter of the nodes vanish | 700 to 840 ms in `Plan`, at most 121 ms in one call; 11 changes, 10.6 MB of JSON |

## Known limits

- Grace periods and back-off are not replicated. A new leader starts them again.
- A stalled disk on the only full member stalls its chain until the disk answers or the node stops.
