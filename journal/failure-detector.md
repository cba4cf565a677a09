# The failure detector: fast eviction against false evictions

## The problem

A silent member stops its chain until it is replaced, so the time-out is nearly all of the
longest wait. A short one also evicts nodes that were only paused. [Placement](placement.md)
has the planner's rules and their times in a model. This page has real processes.
[Slow nodes](slow-nodes.md) has what came later: shorter time-outs in a calm cluster, and a test of each rule.

## Four time-outs

I built four variants, changing the planner's `Silence` and the ticks after which a node
reports a neighbour. Five nodes with 16 shards took 100,000 trades/s on ten cores, with their
folders in memory so that the machine's one disk added no noise. Three nodes in turn were
stopped with SIGSTOP for each length. Each cell is the longest wait at the client in ms, in
bold where all three were evicted. In the other cells none was.

| Pause | 100 ms | 250 ms (chosen) | 500 ms | 1 s |
|---|---|---|---|---|
| 75 ms | 84 | 85 | 86 | 84 |
| 150 ms | 178 | 162 | 164 | 164 |
| 200 ms | **247** | 213 | 217 | 225 |
| 300 ms | **246** | **363** | 318 | 320 |
| 600 ms | **243** | **357** | **608** | 642 |
| 2 s | **237** | **355** | **591** | **1,121**, and 5,170 trades turned away |

- A real silence costs the time-out plus 90 to 140 ms.
- A false eviction costs the client little: 247 against 213 ms, and 363 against 318 ms.
- Its real price is a chain with one full member fewer, and a back-off for the node. The three
  2 s pauses took 19.8 s to repair at 100 ms and 10.5 s at 250 ms, because the earlier false
  evictions had raised the back-off.

I expected a saturated machine to cause false evictions at 100 ms. It did not: 24 nodes on ten
cores at their peak of about 425,000 trades/s had no new epoch in 15 s, at 100, 250 or 500 ms.

So 100 ms would do on a calm machine. 250 ms is the longest of the four that keeps a silent
failure under 500 ms, and it leaves room for the pauses of virtual machines.

## What did cause false evictions: stalls with a common cause

All 120 nodes of `rack-flap` share one disk. That is unlike a rack of machines, but like
volumes on one storage service, and it found two faults that the model had not.

**A flickering disk counted as many failures.** Each crossing of the 250 ms limit doubled the
node's back-off, also while the node was in no chain. A few seconds of flicker reached the cap
of 30 s, and chains took 24 s, 32 s and over 60 s to become whole after a return. Now a failure
during a back-off only prolongs it. In the next run, at a lower rate, the five returns took
2.4, 2.1, 7.3, 5.2 and 13.5 s.

**Replacing stalled nodes fed itself.** The final rebuild stalled the disk for every node. Each
eviction opened new databases on stand-ins and started copies, which stalled it further. Nodes
came to hold so many stray copies that they spent half their time collecting garbage, and went
silent. Between 319 and 525 of the 600 shards were unavailable in each sample over 80 s, and it
had not ended when I stopped the run. Now, while more than a third of the nodes (and more than f) have stalled in
the last 5 s, only a stall of 5 s evicts. The next run rebuilt the rack in 11 s and turned no trade away
meanwhile. That is no controlled comparison: it also had a third of the load, half the cores and
twice the memory. A test on the planner's model shows the rule itself.

## Overload

Starved of CPU, nodes missed the time-out in turn, and each eviction added a database, new links and a copy to the load.
To reproduce it I moved 60 nodes with 300 shards onto one core beside eight busy loops for 30 s, at 3,000 trades/s.

| Rule | New epochs | Errors | Longest wait | Whole after the end |
|---|---|---|---|---|
| Fixed time-outs (919ae8e) | 7,859 | 57,043 | Timed out | Not after 27 s |
| Four times the median node's worst recent lateness (83b52a1) | 1,035 | 0 | 3.9 s | Within 5 s |
| Also once more than one node in 32 was evicted in vain (644bdd1) | 45 | 0 | 0.8 s | Before it |

With the members on that core too, and 16 loops, the last variant had six changes of leader, no new epoch and no error.

Only a delay that has ended counts. A rule on the nodes that are silent now would take a lost rack for an overload, and
delay just the repair that matters. For the same reason a silence over 1.5 s is no sign of an eviction in vain: a rack
that flaps must be replaced as quickly the fifth time as the first.

**I thought the median was enough,** and that a slow minority should simply be replaced. [2,592 nodes](scale.md#2592-nodes-on-72-machines)
showed otherwise. Evictions kept about 3% of the nodes late at any time, always others, and those caused 1,100 epochs a second
with no end, while the median node was prompt. My first guess was the disks, which logged 9,000 stalls. Allowing for stalls and cuts
changed little. The leader's log then showed 200 nodes a second going down and as many coming up, and allowing for that ended it.

**The price** is that a real failure during such a time is found up to 10 s late, and that a rack whose nodes pause for a second
at a time is waited for, not replaced. A shard's own time-outs for cuts and seals also double with each epoch that fails to open,
so that it gets through whatever the estimate says.

I also planned to have nodes report their own scheduling delay. What the leader sees of their heartbeats made that needless, and it covers a slow leader too.

## Probes instead of rounds

A repair waited for one round of heartbeats, to know who was left. With 2,600 nodes that round took 310 ms, on top of a longer
time-out. Now the leader asks the accused, the survivors and the stand-in that it would choose, and goes on when they answer. So
heartbeats can be rare. In the planner's model a kill costs 50 ms, not 100, a silence 280, not 330, and a stall 320, not 370. With one
heartbeat a second a rack's loss stays within 450 ms.

For a short while every node sent a heartbeat when it heard of a failure (f749dc8). That shortens the round too, but it needs
every change sent to every node, and makes thousands answer at once.

## A slow disk must prove itself

A disk capped at 10 operations a second has nothing waiting once its node has no chains, so the node was let back in, and stalled them again.
A longer back-off would only space that out. The node now writes and syncs a small file until 16 writes in a row are quick. It keeps
that state itself, so a new leader cannot forget it. On 120 machines the cap then cost one wait of 386 ms, against five or more of up to 1,129 ms.
The trial does not read, so a disk that is slow only to read passes it. A restart also ends it. A node now also has to [match its peers](slow-nodes.md), in reads too.
