# The alerts missed two dead archives, and paged for two sound states

Area: backups and archives. State: fixed.

**Seen:** by a model tester. No alert fired for an archive whose first full backup kept failing. That for a dead second archive ended when it began to lose changes. One that was released paged until all nodes had restarted, and a standby that paused paged for held keys.

**Cause:** a node showed one time for all archives, which was zero until a full backup had finished, and which nothing reset. The other alert went by the shards' slots, which lapse after the feed's keep. The rule for holds did not know of standbys.

**Fix:** a node shows two times for each archive: since when it cannot be restored, and when it was released. `feed --release` tells all nodes. The rule for holds leaves a standby out. Another model tester saw that the new rule was silent beside nodes of 0.8.0, so it goes by their one time until a node names an archive.

**Test:** `TestEachArchiveIsWatchedFromItsFirstWaveUntilItsRelease`, `TestTheAlertsHearOfAnArchiveAndOfItsRelease`, and the case of an archive that stops in internal/admin/monitor/testdata/alerts.yml.

**Cost:** a first full backup that takes over two minutes pages until it ends, as one after a gap did already.
