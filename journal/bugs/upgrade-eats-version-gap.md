# Versions can go back in a cluster that release 0.4.0 had rebuilt

Area: upgrades. State: fixed.

**Found by** the model tester of the rebuild's fixes. [Counting versions by one place](restarts-disorder-versions.md) caused it.

**How it showed.** Release 0.4.0 rebuilt the service. After the upgrade a shard took a write, lost all its disks and accepted the loss. Its versions rose by at most a twentieth of 2^48, and fell in one of four clusters with four old rebuilds. None repeated.

**Cause.** `Issuer.place` puts an issuer of 0.4.0 one gap below all others, so the upgrade skips 2^48 more than any place accounts for. A recovery from an empty or older copy then has no gap left.

**Fix.** The upgrade needs room only for the epochs that 0.4.0 had since a copy's last write, and 0.4.0's epochs never jumped. That room is now 2^20 epochs, a sixteenth of a gap, so the next forced recovery keeps the other fifteen. A history passes it once, so nothing adds up.

| Option | Why not |
|---|---|
| Count the old epoch back from the origin | Exact, but every store would need the origin of a configuration that it does not keep |
| Begin an era at the upgrade | An upgraded history would again skip more than its place says |

**Test.** `TestALossAfterTheUpgradeOfARebuiltClusterLeavesAGap` and `TestVersionsKeepRisingAfterTheUpgradeOfARebuiltCluster` failed before. The second takes up to 20 rebuilds by 0.4.0 through the planner's records. It and `TestVersionsKeepRisingAfterAnyNumberOfRestarts` now also fail if `Config.Origin` is never set.
