# The simulator's node forgot that it had erased a copy

Area: tests. State: fixed.

**Found by** seed 7057059 of release 0.5.0. The model was wrong, not the product.

**How it showed.** A `discard` never ended. The leader had changed during the erase, and the new one heard every node before it planned, so it let the order stand.

**Cause.** A real agent gives each new session the last report of every shard. The model left out those of erased copies.

**Fix.** It now keeps them.

**Test.** `TestANewLeaderHearsOfAnEraseThatTheLastOneOrdered`.
