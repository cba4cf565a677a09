# A shorter `feed --keep` dropped what an archive lacked

Area: backups and archives. State: fixed.

**Seen:** by a model tester. With the archiver stopped for 25 s, `feed --keep 15s` exited with 0, and the archive got a gap. If one shard was busy, the command failed, and the gap came all the same.

**Cause:** each shard was checked and changed alone, and by its own time, which stands still while it is idle.

**Fix:** before any shard keeps less, the command asks all that answer within 2 s. It takes the latest time that any has heard of each archive, since a shard without ranges hears of none. It judges that by the latest of the shards' times, their heads' clocks and its own. A wrong clock can thus only cause a refusal.

**Test:** `TestNoShardKeepsLessThanAnArchiveLacks`.

**Cost:** 2 s while a shard is down. At first we demanded every shard's answer, but then one that is down kept `feed --off` from freeing the others' disks.
