# The feed dropped what the archive still lacked

**Found by** a model that read the docs' caveats. An archiver was back well within the feed's `--keep`. If a shard had taken more than `--size` meanwhile, or a disk was short of room, those times could not be restored, and a standby could be stranded at a gap.

**Cause.** No shard knew that it had an archive, so the floors rose for size and room over records that had no other copy.

**Fix.** Each wave tells the heads the time that the archive has stored, and they log it. The floors pass it only for age, and it stops counting once it is older than `--keep`, so an abandoned archive frees itself. It is a time and not a version, because it then holds in every shard: a move's offer carries it to a shard of which the archiver has never heard. A larger default size would have left the case of the disk.

**Test.** `TestWhatAnArchiveLacksGoesOnlyForItsAge`.

**Cost.** Availability: while the archive stands still, the feed grows for up to `--keep`, deletes of large values free nothing, and a disk that fills turns writes away. The archive's alert pages after two minutes, and `feed --off` frees the space. Format: a record and a meta field of level 2, a few bytes a second in each shard. Below level 2 nothing changes.
