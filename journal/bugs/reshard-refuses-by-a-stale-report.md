# A move was refused for a restore that had finished

Area: resharding. State: fixed.

**Found by** CI, in which `TestARefillTrustsNoStatusFromBeforeARecovery` failed once.

**How it showed.** `catena reshard` said "no range moves while the cluster is frozen, or waits for a restore" of a cluster that was open. With the nodes' reports delayed by up to 400 ms, seven tests failed so.

**Cause.** The command went by the status, which has each head's last report. That lags behind a restore or a thaw. A head that has restarted also reports what its database had, until it has applied its log.

**Fix.** The command asks each shard that the status calls restricted, and refuses only on a head's own word. It waits for a silent one. A head of 0.6.0 does not tell, so there the status still decides. That alone only moved the failure on: the service refuses to add shards by the same reports. The command now repeats that call for up to 10 s.

The same lag could mislead whatever followed a move: `catena partitions` would look for a partition in the shard that it had left. So `reshard`, `isolate` and `open-lost-ranges` now end once the status has their moves. That adds a status call to each, and a wait of at most 10 s.

**Tests.** `TestOnlyAHeadsOwnWordRefusesAMove` and `TestACommandEndsOnceTheStatusHasItsMoves`.
