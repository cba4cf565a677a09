# A shard with no range waits for an archiver that runs

Area: backups and archives. State: fixed.

**Found by** a model tester of the wait after a restart.

**How it showed.** A reshard had emptied a shard of a cluster with a standby. After a power cut one of its nodes came late, and it stayed closed for as long as writes went on elsewhere. Backups, exports and freezes failed.

**Cause.** The archiver asked for the status only when the archive stood still or a place was stuck. Such a shard has no place.

**Fix.** It also asks when its status is 5 s old. The tester's case then opened after 5.2 s. No tester has seen this change.

**Test.** `TestTheArchiverOpensAShardThatHasNoRange`.
