# A removed node was counted in a rebuild

Area: recovery. State: fixed with a limit.

**Found by** the model tester of the operator's tools, as a lead.

**How it showed.** On real processes, a node that had been drained and removed, and still ran, was listed as reporting. With it, `rebuild-membership --nodes N` adds up although a node is missing. That loses writes only if no reporting folder names the missing node and it has a later chain. No such loss was produced.

**Cause.** Only the service's state knew of the removal.

**Fix.** The refusal that a removed node gets is marked, and the node stores that in its identity. It says so in each registration, and is then turned away before it can be counted.

**A node that was off at its removal** had no such mark, and was still counted. So the map now has the last run of each removed node, and every node stores that list with the map's version and shows it when it registers. A rebuild takes the newest list, leaves out each caller whose folder has such a run, and records the removals again. The run tells the removed folder from a new one of the same name.

| Option | Why not |
|---|---|
| Nodes store the names of all nodes | Each registration would grow with the cluster, and all of them come at every change of leader |
| Nodes keep every removal that they have ever heard of | A node that an earlier rebuild let back in would be left out of the next |

**What is left.** A removal that no surviving folder has stored is not known. So [`remove` waits for the folders](removal-not-stored-yet.md).

**Cost.** Optional fields in the identity, the map, the registration and the refusal. One write of the identity on each node for each removal.

**Test.** `TestRebuildDoesNotCountARemovedNodeForOneThatIsMissing`, `TestRebuildDoesNotCountANodeThatWasOffAtItsRemoval` on real processes, `TestARebuildDoesNotCountANodeThatWasOffAtItsRemoval` and `TestARebuildCountsANewFolderUnderTheNameOfARemovedNode`.
