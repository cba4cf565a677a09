# On Kubernetes, an update or a drain stopped a pod that could not be spared

Area: commands and monitoring. State: fixed with a limit.

**Found by** two model testers. One ran the manifests under Kubernetes' own controllers, which the rehearsal had only imitated.

| How it showed | Cause | Fix |
|---|---|---|
| `kubectl rollout undo`, or an update beside a dead machine, stopped two of three nodes. No write applied for 13 to 17 s | With parallel pods, the controller ignores unready ones of lower numbers, and it never asks the disruption budget | The sets replace no pod by themselves. `update.sh` evicts the outdated ones, so one budget rules updates and drains |
| A drain left one full copy, beside a node that had been paused | Only the startup probe waited for a catch-up | Readiness asks `/readyz?caught-up` |
| Pods that were added again stayed empty | They came back on their drained volumes | The manual has the steps, with `catena remove` as the check before a volume goes |
| Commands in a pod had no temporary folder | The root folder is read-only | A volume at `/tmp` |
| The CA's key was copied into the image's build | The guide made it in the repository | It is made elsewhere, and builds and git ignore such files |

**Rejected.** `catena wait` as the readiness probe makes every pod unready at any failure, and has each ask the leader for the whole status without end. Having Kubernetes delete the volumes on a scale-down would turn a mistyped `replicas` into lost data. An ordered start deadlocks, since no pod becomes ready alone.

**Cost.** An update needs the script. **Left.** The budget learns of a failure a few seconds late, and `kubectl delete pod` ignores it.

**Tests.** `TestANodeHasCaughtUpOnceNoChainLacksItsCopy`, and `deploy/kubernetes/rehearse.sh`, which now uses the real controllers and fails if they delete a pod while a shard is not whole.
