# Twelve separate machines

**Superseded in part.** The credit for clients [was removed](bugs/credit.md).

The targets: 200,000 trades/s with a p99 within twice that of five bare hops, and no failed call. Under an overload, quick refusals, a p99 of 250 ms for the rest, and no eviction.
**At 172ccce only the last part is met, and the credit refuses calls at a rate that d587147 carried.**

## The set-up

Twelve virtual machines of 4 cores (AMD EPYC) in four racks ran one node each, on their own disks, with 60 shards and the default settings.
Three more ran the membership service and `catena bench kestrel --lasting-saves`, each with 1,200 realms: 26 GB a copy in all, loaded in 49 s. A step was 40 s after 10 s of warm-up.
Beside it each load machine timed a few bytes over bare TCP along a write's five hops.

The network is tunnelled through the machines' own cores, and the hosts took 1 to 16% of the nodes' CPU time. Bare hops were about three times as slow as in an earlier sitting of d587147, so compare only the runs on this page. Each is a single run, and each passed its audit.

The benchmark ranks a failed call as slower than any answer. For the columns of accepted and refused trades I changed a copy of it to time the two apart.

## 172ccce

| Offered, trades/s | Applied | p99 of accepted trades, ms | p99 of bare hops | Failed calls | Refused trades: p50; p99, ms | Disk bytes a trade | CPU a trade, µs | New epochs |
|---|---|---|---|---|---|---|---|---|
| 40,000 | 40,000 | 54 | 23 to 38 | 0 | | 7,700 | 319 | 0 |
| 120,000 | 117,500 | 139 | 28 to 32 | 192,558 | 6; 864 | 9,700 | 157 | 0 |
| 200,000 | 175,400 | 1,950 | 35, 37 and 697 | 2.1 million | 426; 1,745 | 7,800 | 105 | 0 |
| 400,000 | 101,500 | 2,441 | 41 to 231 | 33 million | 537; 2,392 | 27,100 | 219 | 0 |
| Then 300,000 | 174,700 | 1,745 | 34 to 175 | 12 million | 395; 1,589 | 13,300 | 117 | 0 |

- At 200,000 one load machine lost 30% of its CPU time to its host. The other two had a p99 of 198 and 203 ms for accepted trades, and still had 7 to 8% of them refused.
- In the overload the load machines could not keep up either, so the waits include up to a second in the benchmark before a call was sent. These rows bound Catena's own share from above.
- **Under the overload the useful rate fell by two fifths.** Saves have a lane of their own, and 10,200 a second were taken, three times their share of the trades that were. They filled the network and the disks. I did not test whether that is the whole cause.
- Nobody was evicted in any step. One node was found slow during the load of the data, and its chains were whole 22 s later.

## The credit refuses calls that the cluster could take

At 120,000 the nodes' machines were 68 to 79% busy, no save failed, and no node logged a stalled disk. Yet every few seconds the clients refused trades and gets, because their queues were full or slow. Two more builds ran on the same machines, each on fresh data:

| Build | Offered | Applied | p99, ms | p99 of bare hops | Failed calls | CPU a trade, µs | New epochs |
|---|---|---|---|---|---|---|---|
| d587147 | 40,000 | 40,000 | 43 | 21 to 40 | 0 | 279 | 0 |
| | 120,000 | 120,000 | 301 | 24 to 37 | 90 | 123 | 0 |
| | 200,000 | 190,000 | Among the failed calls | 42 to 46 | 1.1 million | 88 | 45, from one eviction |
| 172ccce, with the credit never setting a limit | 120,000 | 120,000 | 159 | 28 to 42 | 0 | 147 | 0 |

d587147 has no `--lasting-saves`, and ran with `--online 0.5`, which lets more saves die in memory. It also evicted nodes four times during the load of the data. The last row had no step of 40,000 before it.

So the [credit](ledger.md#credit) very likely causes the refusals. My reading of the code, which these runs do not prove: a limit is what a client gets done in the target wait *at the node*, and the base of that target is the shortest wait ever seen. Here the chain's time varies severalfold by itself, and a call also spends two hops outside the node. A limit then allows fewer calls than a round trip needs, the rate falls, and the next limit follows it down. On one machine neither happens.

The credit's model then showed the same. With a chain that takes 5 to 105 ms, drawn anew every 40 ms, a replica at 2% of its capacity answered 60 to 72% of its calls.

| Tried in a model with hops to the client, on a chain of 5 to 105 ms | Runs of ten in which a call waited half a second for credit |
|---|---|
| No change | 10 |
| The limit grows faster; also falls only after three late ticks; also never falls by more than an eighth | 10 each |
| The target allows for the *swing*: the most that the wait has lately fallen with no limit | 7 |
| The target allows for twice the swing (f8d71bc) | 0 |

An overload's queue only grows, so a fall is the chain's own unevenness. With a chain of 5 to 205 ms two runs of ten still starve.
**That change has not run on the twelve machines.** After an uneven spell it also sets a limit later, so it does nothing for the overload's rows above, and may make them worse.
