# Fewer signs of life, and fewer new links

## The problem

Every node sent every neighbour an empty frame each 50 ms. With 11 nodes on a core that was [most of a machine's work](scale.md#2596-nodes-on-236-machines),
and a rack's loss nearly doubled it.

## Options

| Option | Verdict |
|---|---|
| Beat less often | Every failure is found later. Not built |
| Beat only while a write waits for the neighbour | Nobody waits for a head, so its death would be found late. Not built |
| One connection for both directions, so that acknowledgements ride on beats | It would halve packets and handshakes, but needs a rule for who dials, and a new stream format. Not built |
| Links take turns, and a beat says when the next is due | **Chosen** (696dee0). One accusation is enough to have a node probed, so only one neighbour needs to expect a byte in each tick |

A link that carries data owes a byte in every tick, as before, so busy clusters behave as they did. A node rests a link only once the peer's own beats
carry a promise, which makes a rolling upgrade safe.

## On 40 machines

440 nodes on 40 machines of one core, at 2,000 trades/s. A rack was cut off for 12 s. The runs alternated on the same machines.

| Variant | Packets a second on the median machine: idle; loaded; rack away | Longest wait for the loss, s | For the return, s | Calls failed |
|---|---|---|---|---|
| Beats to all (c959fcd) | 2,000; 2,300; 3,650 | Timed out, three times | 8.0, and timed out twice | 2, 15, 34 |
| Turns, and a longer dial for a slow peer | 630; 1,300; 1,850 to 2,170 | 3.2, 6.4, 7.4 | 1.9, 4.0, 6.0 | 0 |
| That, and a node that had a hiccup is held out during an overload (75f24c2) | 640; 1,230; 1,860 | 4.3 | 5.4 | 0 |

I had seen starved nodes let back in half a second after their eviction, and expected the hold to matter. Its one run was no better, and it kept
chains from being whole for seconds after any overload, which a test forbids. The next commit removed it. The longer dial was not measured alone.

On loopback the turns halved the idle cost, and gained little under load: there a packet is cheap, and waking the process is not.

**A round of four ticks was one too many.** A second model, reading the change, saw that the beat after a lost one then came just after the limit on silence,
so one lost packet looked like a cut. The round is three ticks (b48d96b). The figures above are for four.

## Then the handshakes

With the beats gone, a loss still filled the cores for a second or more. Each machine opened about 110 connections. Links that took over half a second were
reported as cuts, and those evictions made more stand-ins.

The planner gave a small bonus to a neighbour of any survivor. It now counts the links that a candidate has (d6315ba), so the chains of one group of nodes share a stand-in.
These are from the planner's model, after a rack's loss:

| A link is worth, in replicas | New neighbours for each of 400 nodes | Most replicas on one; the mean is 8 | For each of 120 nodes | Most; the mean is 20 |
|---|---|---|---|---|
| 1.5, for the first only | 3.5 | 9 | 7.5 | 21 |
| 1.5 | 1.7 | 10 | 4.2 | 21 |
| **2** | 1.6 | 11 | 2.8 | 23 |
| 3 | 1.2 | 12 | 2.5 | 23 |
| 6 | 1.2 | 15 | 2.2 | 24 |

It has not run on separate machines. On one machine, with 75 of 600 nodes crowded on one core, 160 and 0 calls failed with it, and 984 and 278 without. That core was at its limit,
and an earlier run without it had no failure, so this is weak evidence.

Placing chains within cells of four nodes, one from each rack, would make every stand-in a neighbour already. But it triples the sets of three nodes whose loss
destroys a shard, at six replicas a node. I did not build it.
