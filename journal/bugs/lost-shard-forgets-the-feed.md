# A shard that lost its disks came back with the feed off

Area: recovery. State: fixed with a limit.

**Found by** a model tester.

**How it showed.** After `accept-loss` of all its disks, a shard took writes that never reached the change feed. A consumer got `NO_FEED`, and the status was clean.

**Cause.** Only the shard's data had the settings.

**Fix.** From level 4 a head reports its settings while the service has others, and the service keeps them in the shard's configuration. After a forced recovery the head commits them again before its first write. Running nodes recall them for a rebuild. Backups, restores, exports and moves do not touch this record, since it only follows the head.

**Rejected.** Having `accept-loss` copy the settings from other shards fails with one shard, and for an interrupted command. Setting them back exactly could shorten a `--keep` that the service had not heard of, and so drop an archive's backlog. They are only widened.

**Cost.** A feed that was turned off or shortened just before a forced recovery may come back as it was.

**Left.** They are lost if the service is rebuilt while no node that knows them is running, and the shard has lost them too.

**Tests.** `TestTheFeedsSettingsOutlastAShardsDisksUntilAHeadHasThemAgain` and `TestAHeadTurnsOnTheFeedThatARecoveryHasLost`.
