# A damaged copy kept the space that its replacement needed

Area: disk space. State: fixed with a limit.

**Found by** a model's trial of [old records on storage](../storage-records.md).

**How it showed.** A shard of 201 MiB had a broken table on a node with about 150 MiB free, and there was no spare node. Status said that the node had no room for a copy, and the shard stayed at two copies until space was added.

**Cause.** A node keeps its old state until a snapshot is complete. That is right for a sound copy, which a recovery can build on. No recovery reads a damaged database.

**Fix.** When the claim for a snapshot is refused, a damaged database gives up its tables. It is durably marked first, and its log stays. That happens only where the snapshot would have replaced it anyway: the replica asked as a member of an open epoch, so it has compared its copy with the chain's history, and the newest epoch is still open. A database that only failed to be read may be sound at the next start, so it needs two full members besides.

On a `tmpfs` of 700 MiB the shard was whole 6 s after the damage was found, and `verify` agreed.

**Left.** A sound copy that is too old for the logs still needs room for a snapshot beside it. With a stand-in's log it is one of the shard's f+1 copies.

**Tests.** `TestADamagedCopyMakesWayForItsReplacement` and `TestOnlyADamagedCopyMakesWayAndItStaysDamaged`.
