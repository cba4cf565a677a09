# A rebuild did not know of a removal that had just returned

Area: recovery. State: fixed.

**Found by** the fixer of [the removed node that was counted](removed-node-counts.md), who left it open.

**How it showed.** On real processes: a stopped node is removed, all processes are killed as the command returns, and the members' folders are lost. The removed node then counts in the rebuild. If the operator also overlooks a missing node, the true `--nodes` adds up. An older copy is served if that node has the last one of a chain which no reporting folder names. That last step was not produced.

**Cause.** A rebuild learns of removals from the nodes' folders. Nodes store them up to half a second after the map, and the command returned once the members had committed.

**Fix.** Each node tells the leader the version of the removals that it has stored. The command returns once `--replicas` nodes have this one, or all that are up.

**A fault of the fix,** found by the model tester of the membership fixes. If the leader or the relaying node died in that wait, the command tried again, and failed with `there is no node named`. A repeat now succeeds, after the same wait. The test of the operator's calls repeats it, and failed before.

**A second fault of the fix.** After 3 s the command succeeded all the same, and the leader only logged a warning. It also waited for nobody if no node was up. It now fails, says that the removal stands, and can be repeated. `TestRemoveFailsUntilTheNodesHaveStoredIt` tests that.

**Cost.** `remove` takes about half a second longer. An optional field in a node's message, sent when it changes.

**Test.** `TestRebuildDoesNotCountANodeThatWasOffAtItsRemoval` used to wait for a folder to have the removal. It now kills everything at once, and failed that way before the fix.
