# `reopen` made a new cluster refuse its restore

Area: backups and archives. State: fixed.

**Found by** a model tester.

**How it showed.** After `reopen` of an open partition, `restore` said that the cluster had been written to.

**Cause.** The step that calls a late lock off applied its empty effects, and any effects mark a shard as used.

**Fix.** It applies none. That costs nothing.

**Test.** `TestReopenLeavesANewClusterFitForARestore`.
