# No archive could begin after a cancelled reshard

Area: the change feed. State: fixed.

**Found by** a model tester. `backup --follow` said that the feed was off.

**Cause.** An added shard gets its feed with its first range, and the archiver asked for one in every shard.

**Fix.** A shard with neither a range nor a feed is shown with the others' settings. A change of the settings also looks again for shards that were added while it ran, which could have been offered the old ones.

**Tests.** `TestShardsWithoutRangesCountAsHavingTheFeed`, `TestAChangeOfTheFeedReachesAShardThatWasAddedMeanwhile`.

**Cost.** One more request for the status.
