# `reshard` blamed the level when the service was lost

Area: resharding. State: fixed.

**Found by** a model tester of resharding.

**How it showed.** Between the loss of the membership service and its rebuild, `reshard` said that the cluster was at level 0, and advised an upgrade.

**Cause.** A service with empty folders has no level until it places shards, and the level was checked first.

**Fix.** The service and the command first check that the shards are placed, and name the lost service as a cause. It costs nothing.

**Test.** `TestALostServiceDoesNotBlameTheLevel`.
