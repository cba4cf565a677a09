# The failure detector: fast eviction against false evictions

## The problem

A silent member stops its chain until it is replaced, so the time-out is nearly all of the
longest wait. A short one also evicts nodes that were only paused. [Placement](placement.md)
has the planner's rules and their times in a model. This page has real processes.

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

## Still open

Silence has no such rule. When 120 nodes and other heavy work starved ten cores, nodes and the
membership leader timed out in turn, and over 400 shards were still unavailable 80 s after a rack was cut off.
