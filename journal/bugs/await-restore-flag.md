# Members built their state from their own flags

Area: failover and repair. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** Members that restarted without `--await-restore` opened a cluster empty that awaited its restore, or made running nodes refuse every map, so that no failover worked.

**Cause.** Until the first snapshot, the state began from the process's flags and not from the founding record.

**Fix.** It begins from the founding record. A snapshot that an earlier release wrote with the wrong flag gets the founding settings too, unless a rebuild has set them. A cluster that was opened by mistake keeps its written shards open, and its empty ones close again until `thaw --without-restore`.

**Test.** `TestAwaitRestoreCountsOnlyAtTheFirstStart` and `TestOnlyARebuildOverrulesTheFoundingSettings`.
