# A shard that was emptied during a cut-over came back thawed

Area: backups and archives. State: fixed.

**Found by** the model tester of the operator's tools, in random restores with faults.

**How it showed.** A shard of the frozen new cluster lost its disks, and `accept-loss` left it empty. `restore` filled it and said that the cluster was frozen, but that shard took writes while the old cluster still answered reads.

**Cause.** The freeze is part of a shard's data, and went with it. The command spoke for the cluster if any one shard was frozen.

**Fix.** If any shard is frozen, `restore` freezes each that it fills. If every shard has lost its data, none shows the freeze. So heads also report their last freeze or thaw, and the service keeps it in the configuration. A restore goes by that for a shard whose data has neither. The service only remembers: a freeze still needs no service, and is lost if the data goes before the service has heard of it, or goes along with the service's state.

**Cost.** One change of the map for each freeze or thaw.

**Test.** `TestARestoreIntoAFrozenClusterFreezesAShardThatWasLost` and `TestARestoreKeepsAFreezeThatEveryShardHasLost`, which each failed before its fix.
