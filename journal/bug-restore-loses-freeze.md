# A shard that was emptied during a cut-over came back thawed

**Found by** the model tester of the operator's tools, in random restores with faults.

**How it showed.** A shard of the frozen new cluster lost its disks, and `accept-loss` left it empty. `restore` filled it and said that the cluster was frozen, but that shard took writes while the old cluster still answered reads.

**Cause.** The freeze is part of a shard's data, and went with it. The command spoke for the cluster if any one shard was frozen.

**Fix.** If any shard is frozen, `restore` freezes each that it fills. If every shard has lost its data, nothing shows that there was a freeze.

**Test.** `TestARestoreIntoAFrozenClusterFreezesAShardThatWasLost`, which failed before the fix.
