# Three refills after moves went wrong

Area: backups and archives. State: fixed.

**Found by** a model tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `isolate`, a refill was refused as "resharded" | The added shard counted as written to | Only founders take part in a restore | `TestARefillLeavesAnAddedShardAlone` |
| The shard stayed closed for good | The backup had a decision whose home had moved to the lost shard. [Giving it back](refill-splits-commits.md) waited for an owner | Each guest gets that decision as its own | `TestARefillKeepsThePartsWhoseHomeHadMovedToTheLostShard` |
| "Not restored", for a range that was | It had moved away and back | The error leaves out the shard's founding range | `TestARefillFillsARangeThatHadMovedAwayAndBack` |

Dropping those decisions would also have opened the shard. But the empty home would then call the parts off, and its copy from the backup would split the commits.

My first try still hung. An emptied shard is in doubt about its ranges until it is open, and so refused the decision.

**Cost.** None. A key that an undecided commit of such a home holds waits for `open-lost-ranges`, and the error says so.
