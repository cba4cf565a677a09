# A start of the feed failed for good after some series of moves

Area: the change feed. State: fixed.

**Found by** a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| A start at a time was retryable for good, after a forced recovery of a shard that a range had passed | That shard had lost the departure, and sent the place back to the shard that had sent it | It is `REWOUND` |
| The default start was too old at each try, after `isolate` and its undoing | It began at the range's first stay in the quiet shard, although the busy shard had dropped the stay in between | It goes back one stay at a time, so each shard says whether its own is kept |

A start at a time still passes the stays in between. Asking each shard would make it too old wherever one of them began its feed after that time.

**Tests.** `TestAStartAtATimeIsRewoundIfItsRangesDepartureIsLost` and `TestTheOldestStartAsksEachShardThatARangeHasPassed`. **Cost.** A round trip for each stay.

Another model tester then found that the consumer rested for 20 ms after each stay, and gave up after some 500. A step further back now counts as progress (`TestAStartThatGoesFurtherBackIsNotOverdue`).
