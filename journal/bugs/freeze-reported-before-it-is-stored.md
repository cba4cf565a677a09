# A freeze or a cession was reported while only the shards' logs had it

Area: backups and archives. State: fixed with a limit.

**Found by** a model that read the journal's open gaps.

**How it showed.** With the membership service down, `freeze` and `promote` succeeded. A shard that then lost its disks would have served again.

**Cause.** The service hears of both from the heads' reports, and no command waited for that.

**Fix.** `freeze`, `promote` and the archiver now wait until the status shows the freeze or the cession for every shard. A promotion that finds the old service without a quorum stops before its first change, unless it has `--accept-loss`.

**Cost.** Without the service, `freeze` still freezes the shards, and then exits with 1 after its time-out. A switch-over needs the old cluster's service.

**Left.** A rebuild of the service forgets a freeze that no running node knows of.

**Test.** `TestNoFreezeOrCessionIsReportedThatTheServiceLacks`.
