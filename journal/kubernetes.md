# Kubernetes

## The problem

`/readyz` passes as soon as a node is admitted, before it has caught up. A model tester restarted three nodes by it, with copies throttled to 1 MiB/s, and 2,334 calls failed. A member alone is never ready, so pods that start in order would never start.

## The probe

| Option | Verdict |
|---|---|
| Make `/readyz` wait for whole shards | One dead node would make every node unready, and a load balancer would drop them all. Not built |
| A new path for "this node has caught up" | A second rule beside that of `catena wait`, which also covers members and moves. Not built |
| `catena wait` as the readiness probe | A process every few seconds in each pod, for good, and all pods unready after one failure. Not built |
| `catena wait` as the startup probe, and then `/readyz` | Chosen. It passes once for each start, and needs no change to the program |

Pods start in parallel, and the services publish unready pods, so the probe decides nothing but the pace of updates and drains. Its limit of failures is out of reach, since killing a node that catches up would only make it start again.

## Results

`deploy/kubernetes/rehearse.sh -away 15s -env CATENA_COPY_RATE=1MiB` updates five members and three nodes, both sets at once, at 2,000 trades/s. All processes shared two cores of a crowded machine. Each row is one run.

| The update goes by | A node is ready after | Failed calls | The slowest call |
|---|---|---|---|
| `/readyz` | 0.6 to 1.0 s | 0 | 4.7 s |
| The startup probe | 10.8 to 12.7 s | 0 | 1.4 s |

So at this rate `/readyz` caused a stall, and not the tester's failures at 5,000 trades/s. The cause of the 1.4 s was not found.

A wrong guess: the first rehearsal expected a cold start to serve with one member and one node missing. It waits for them by design, since no process can tell that its own disk is current.

## Zones

One set for each zone could name its rack on any release of Kubernetes. But a new image would then restart a node in each zone at once. So there is one set, and the rack comes from the pod's label, which Kubernetes sets by default since 1.35.
