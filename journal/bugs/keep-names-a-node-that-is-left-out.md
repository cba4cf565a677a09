# `accept-loss --keep` takes a node whose writes are left out

Area: recovery. State: fixed.

**Found by** a model tester of the new flag.

**How it showed.** A node kept three acknowledged writes under an alarm, after a forced recovery had gone on without it. At a later loss the operator named that node, while one with the other history was up. The command exited with 0, and the shard opened on the other history.

**Cause.** `keepable` took every node that was up with a copy. It relied on `rivalsUp` to have refused two histories, but that counts only forks that a rebuild cannot order. Writes that a known recovery has left out are no such fork.

**Fix.** A node names a history only if that history leaves none of its writes out. The command is refused otherwise, until the other nodes are stopped.

**Test.** `TestANodeWhoseWritesAreLeftOutNamesNoHistory`.
