# `promote` opened a second writable cluster

Area: backups and archives. State: fixed with a limit.

**Found by** two model testers, in release 0.6.0.

**How it showed.** After one slow upload, or with only the archive's command dead, `promote` exited with 0 beside a cluster that served. The standby lacked 10 of 10 confirmed writes, and one sword was sold in both clusters.

**Cause.** Three seconds without a new entry counted as the end of the old cluster.

**Fix.** Each entry has its cluster's addresses, and `promote` asks that cluster's shards. It refuses if one takes writes, or if all are frozen and have a request that the archive lacks. Then it creates the archive's next entry itself. That ends any command which writes there, and names the standby, so a second standby looks at the first in the same way. A new entry within three seconds still makes it refuse, but silence proves nothing.

I decided against having the archive's command freeze its cluster when it meets that entry. A drill in a closed network would then stop production.

**What is left.** A cluster that neither answers nor adds an entry cannot be told from one that is gone, and a standby is for that case. `promote` says that it could not see it. `--without-archive` has no addresses.

**Cost.** `promote` needs to write to the archive, and the old cluster needs a new target if it goes on after all. Servers that hang delay it by their time-outs.

**Tests.** `TestAStandbyIsNotOpenedBesideAClusterThatTakesWrites` and `TestAPromotionEndsACommandThatWasOnlyPaused`.

**Later.** The old cluster now cedes, also at its archiver's word, and drills use `--without-archive`: see [ceding and the backlog](../ceding-and-backlog.md).
