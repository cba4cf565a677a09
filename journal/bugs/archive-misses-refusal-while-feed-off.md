# An archive missed a refusal while the feed was off, and showed no gap

Area: backups and archives. State: fixed.

**Found by** the simulator's standby. It has not been shown on real processes.

**How it showed.** The feed was turned off and on again while the archive did not read it. In between, a shard applied nothing, and refused one call with an expiring ID. The standby then lacked that outcome, so a retry could have run there. A cancellation is recorded in the same way.

**Cause.** A reader learns of a gap when the floor has passed its version. With the feed off, such an outcome took no version.

**Fix.** It takes one in every shard that has ever kept a record for the feed.

**Cost.** A version for each such refusal. No format changes.

**Test.** `TestARefusalWhileTheFeedIsOffIsAGapForAnArchive`.
