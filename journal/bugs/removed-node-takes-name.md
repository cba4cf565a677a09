# A removed node took its name back from a new one

Area: recovery. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** A node was drained, stopped and removed, and a new machine joined under its name. The old machine started again. At the new one's next restart, the removed folder took the name and six replicas, and the new machine was locked out.

**Cause.** The service kept a removed node's last run only in the record of its name, and the new node's record replaced that.

**Fix.** A record keeps the last runs of all removed nodes of its name, and any folder that lists one is refused. The map and the nodes' folders have them too, so [a rebuild](removed-node-counts.md) does not take the removed folder for its namesake, and keeps refusing it. After a rebuild, another folder with copies that comes under a removed name is refused like that of any node which the rebuild was not told of.

A name that was used again under release 0.4.0 is not protected, since the state has no trace of the removed node. That release stored the removal in no node's folder either. So the removed folder registers just as the node's own does after a start on another volume, which must be let in. Its copies are judged like those of any old folder, and [the guarantees](../../docs/decide/guarantees.md#not-guaranteed) name the case. The fix also left [a node of which the service knows no run](removed-unseen-node-returns.md).

**Test.** `TestARemovedFolderStaysOutOnceItsNameIsUsedAgain` failed before, and the tester's script passes.

**"No trace" was too strong,** as the model tester of the recovery fixes showed on real processes. After the upgrade the members' logs still had the removal with its run, until their next snapshot, and the removed folder took the name all the same. No fix was built. Carrying the run over at replay would give a member that has taken a snapshot another state than one that has not, so the leader would have to propose it as a change.

**The later fix** needs no trace of the removal. Every folder that has had a map from 0.5.0 stores a version of the removals, even of none, so a folder without one has been out of use since. It must list the holder's run, or one of the *roots* that the record now keeps: a run of the folder that the node went on with. Where there are no runs to compare it must come at the node's address. `catena destroyed` lets any in. Refusing all such folders would have refused a node's own snapshot from before the upgrade. `TestAFolderThatNoReleaseWithRemovalsHasUsedMustBeTheNodesOwn` tests it.
