# The feed dropped what the archive still lacked

Area: backups and archives. State: fixed.

**Found by** a model that read the docs' caveats. An archiver was back well within the feed's `--keep`. If a shard had taken more than `--size` meanwhile, or a disk was short of room, those times could not be restored, and a standby could be stranded at a gap.

**Cause.** No shard knew that it had an archive, so the floors rose for size and room over records that had no other copy.

**Fix.** Each wave tells the heads the time that the archive has stored, and they log it. The floors pass it only for age or a `low` disk, and it stops counting once it is older than `--keep`, so an abandoned archive frees itself. It is a time and not a version, because it then holds in every shard: a move's offer carries it to a shard of which the archiver has never heard. A larger default size would have left the case of the disk.

**Test.** `TestWhatAnArchiveLacksGoesOnlyForItsAgeOrAtAnOperatorsWord`, and with a real archiver `TestTheFeedKeepsBeyondItsSizeWhatAnArchiverHasYetToTake`.

**What cannot be fixed.** With no room, either the new writes or the old history must give. My first version kept the history, so a dead archiver or a store's outage could stop all trades. Now the history goes once a disk is `low`, the oldest quarter at a time, until it no longer is. The archiver reports the gap and heals it, and the live data loses nothing.

**Cost.** Disk: while the archive stands still, the feed grows until `--keep` has passed or a disk is `low`. Format: a record and a meta field of level 2, a few bytes a second in each shard. Below level 2 nothing changes.

**Later.** The rule for a `low` disk lost confirmed writes, and is gone: see [ceding and the backlog](../ceding-and-backlog.md).
