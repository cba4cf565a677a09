# The old cluster sold again when it booted after a promotion

Area: backups and archives. State: fixed with a limit.

**Found by** a model tester.

**How it showed.** After a power cut and `promote --accept-loss`, the old data centre booted and confirmed the sale of a sword that the standby had sold. With its archiver that took a fraction of a second, and without it the cluster went on for good.

**Cause.** The shards opened before anything had looked at the archive.

**Fix.** A standby tells the old cluster's membership service of itself. A shard none of whose nodes kept running then stays sealed until the archiver has found the archive open, the cluster has ceded, or an operator runs `thaw --without-archiver`. [The design](../restart-and-standby.md) has the options.

**Cost.** A cluster with a standby needs its archiver, or an operator, to come back from a power cut.

**Left.** A cluster that was only cut off, a shard with a node that kept running, and a cluster that does not know of its standby.

**Tests.** `TestARestartedClusterWaitsForEachArchiveWithAStandby`, `TestARestartedClusterServesOnceItKnowsThatItWasNotReplaced` and `TestAPromotionClosesAClusterOfWhichItReachesOnlyTheService`.
