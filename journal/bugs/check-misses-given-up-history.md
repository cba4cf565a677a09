# The check missed the commits of a history that was given up

Area: recovery. State: fixed with a limit.

**Found by** a model tester.

**How it showed.** A shard had two histories, and the operator kept the one with the latest write. An update of the other then paid a second guest.

**Cause.** The check read the parts since the last surviving write, which was later than the lost commits.

**Fix.** The service tells a shard of a loss that was accepted after a rebuild, in `Config.ForkedIn`, and its check reads all parts. Older programs ignore the field.

**Cost.** Such a check takes longer, and has a gap if any part was ever dropped or moved. Doing that after every rebuild would stop the trades of all shards for minutes, which was reckoned and not timed. So another history that only absent nodes know of is still missed after `recover --without`.

**Test.** `TestACheckFindsTheCommitsOfAHistoryThatWasGivenUp` and `TestOnlyALossThatIsAcceptedAfterARebuildMayHaveForked`.
