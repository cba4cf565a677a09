# Two stuck replicas took each other's place without end

Area: failover and repair. State: fixed.

**Found by** a model tester of the guards, who saw a shard's epoch rise by thousands while long reads stopped it.

**Cause.** A chain drops a stuck member. Below `--min-copies` it takes any stand-in, even a stuck one. With two stuck replicas and no spare node, each epoch swapped them, about every 3 ms.

**Fix.** A replica that says it is stuck does not join a chain that has such a member. The first to move again gets the place. It costs nothing, since neither could have opened an epoch.

**Test.** `TestStuckReplicasDoNotTakeTurnsAsTheJoiner`.
