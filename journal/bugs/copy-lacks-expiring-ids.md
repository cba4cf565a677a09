# The copy of a partition lacked its expiring IDs

Area: request IDs. State: fixed.

**Found by** a model tester, along with [the named IDs](copy-after-refill-lacks-ids.md). After `restore --partition P --as P`, which a refill advises, a retry within `--id-window` paid twice.

**Cause.** The copy brought a commit's effects, and nothing of its expiring ID.

**Fix.** It writes a stand-in for each expiring ID of the source, and such an ID is then `TOO_OLD`. That is a row among the named IDs, so moves, backups and standbys carry it. An ID that the shard knows keeps its outcome.
- A guest's traces get stand-ins too, also those of the parts that the copy itself settles.
- Calls look for the row only if their ID is older than the shard's earliest call, which the copy raises. So a shard refuses a stand-in from further ahead.
- The end of a stand-in moves the window's edge past its ID, since the edge of an idle shard stands still.

**Not chosen.** Copying the verdicts would let retries replay. But an expiring ID's record can be neither replaced nor removed, and the feed would show commits that never ran here. Filling the moved range in the refill would leave all other copies wrong.

An export has no expiring IDs either. The manual never promised them, and now says what follows from that.

**Test.** `TestTheCopyThatARefillAdvisesBringsTheIDs`, `TestNoExpiringIDOfACopyRunsAgainWhereverThePartitionGoes`, `TestTheCopyOfAGuestIsNotCreditedAgainByAHomeThatLacksTheID`, `TestAPartThatACopySettlesLeavesItsTrace`, and `store/standin_test.go`.

**Cost.** The copy writes a row for each expiring ID of the last window and hour, while the partition is closed. For a minute after a partition's restore or `forget-ids`, each write with an expiring ID on that shard looks up one more row. Neither was timed.
