# `catena wait` counts a destroyed node as one to spare

Area: commands and monitoring. State: fixed.

**Found by** a model tester of the new `wait`.

**How it showed.** With three nodes and `--min-copies 3`, one node was declared destroyed and replaced. The manual's `catena wait`, which comes before `catena remove`, never ended.

**Cause.** The wait ends at once in a cluster that can never spare a node. That count included the destroyed one.

**Fix.** It leaves out nodes that are known to have nothing left.

**Test.** `TestADestroyedNodeIsNoneToSpare`.
