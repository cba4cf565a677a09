# A node made its removed folder anew, and then could not start

Area: storage. State: fixed.

**Found by** the model tester of the core.

**How it showed.** A node whose folder was removed or moved during `catena verify` stopped, as it should, but had first made `shards/N` in the old place. Every restart then refused the folder: `it holds "shards" but no "identity" file`. A `mv` back landed inside the new folder.

**Cause.** The node notices the loss only at the log's next round or look. Until then, everything that makes a folder also made its missing parents: the store's `durable.MakeDir`, Pebble's checkpoints and openings, the reserve, the backing and the spares. In a folder that was emptied, as a mount point is, the files `trial` and `identity` could come back too.

**Fix.** All of a node's files go through `folder.Guard`. Once the folder is open, it makes no folder, and no file at the top, while `log/` is missing. A node without `log/` stops anyway, so the guard stops no node that would have gone on. Changing only `MakeDir` was rejected, since Pebble has its own `MkdirAll`. A member of the membership service makes its folder only at its start.

**Not changed.** `rm -r` is not one step. A node that writes a file while it runs can still make it fail with `Directory not empty`, and the operator must then repeat it. The node cannot prevent that: `rm` may list a folder, and the node add a file to it, before anything has been removed. Nor may a start take the remains for an empty folder. They look like a folder that has lost both identity files, whose shards may have no other copy. The manual says to stop the node first.

**Test.** `TestNothingIsMadeInAFolderThatIsGone` and `TestARunningNodeDoesNotMakeItsFolderAnew`.
