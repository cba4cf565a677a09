# The longest wait in a rolling restart

The target is no client error and no wait over 100 ms. The first try had no error, but waits of 200 ms.

Every figure here is `max_ms` of `catena bench trade --realms 100 --players 200`, on 4 nodes and 16 shards
with their data in memory. They shared 12 cores with other work that left only 2 to 17% idle, so only the
differences mean much. With no restart at all, the longest wait at 30,000 trades/s was 21 to 49 ms in 7 runs.

## Where the time went

I guessed the hand-over: a change of head, and the client's polls for the map. That was wrong. A probe
that logged each slow write beside the nodes' role changes put nearly all of them between a node's
**return** and its promotion. A joiner logs every new write before it commits, and it was replaying its
whole unflushed log on every core at the same time.

## What I tried

Each node is restarted in turn with SIGTERM, at 30,000 trades/s. The builds ran alternately.

| Build | Longest wait in each run, ms |
|---|---|
| Before | 238, 197, 167 |
| Flush before the exit, and open the databases before registering | 137, 106, 59; then 120, 82, 66, 118 |
| Also ration the joiners' applying, to a quarter of the cores | 87, 152, 54 |
| The same with half of the cores (kept) | 119, 88, 66, 198 |

Applying in slices with no limit on cores did little: 379 ms against 472, one run each at 60,000 trades/s.

The table does not show that rationing helps, since a flushed node that was away for under a second has little to
apply. So I kept one node away for 5 s at 60,000 trades/s, with `GOMAXPROCS=2` on each node:

| Build | Longest wait, ms | From the start to a whole cluster, ms |
|---|---|---|
| Flush only | 327, 344, 369 | 602, 851, 715 |
| Flush and ration | 215, 172, 155 | 791, 557, 667 |

I chose half of the cores over a quarter by reasoning, not by a measurement: at the peak, applying is more
than a quarter of a node's work, so a joiner held to that might never catch up.

## Restarting the membership service

`scripts/try-deployment.sh` (TLS, 5,000 trades/s, a fourth node, and then a restart of every node and member) once
showed a wait of 865 ms. `catena wait` had been returning between two moves to the new node, so the leader could
be stopped while a chain needed it to open an epoch. I inferred that cause, and did not catch it in the logs. Now `wait`
also needs the map to rest for 2 s. The longest wait in the next two runs was 40 and 86 ms.

## What is open

At 30,000 trades/s the target was met in two of the four runs of the kept build, and it was missed after a longer
absence. None of this was measured on a quiet machine. A joiner is in the commit path from its first moment, and a
leader of the service that gets SIGTERM does not hand its leadership over.

On ten cores of their own, five nodes met it in three runs of three (59, 81 and 64 ms). The last two runs ended before their last restarts had.

## With the nodes of `catena up`

Three runs of `catena bench trade --realms 100 --rate 30000 --duration 40s`, with the five nodes of `catena up --memory 2GiB` restarting in turn, had no error and a longest wait of 25, 29 and 24 ms. Each node took about 4 s, `catena wait` included. The cluster and the load shared four AMD EPYC cores, and the data folders were in memory.
