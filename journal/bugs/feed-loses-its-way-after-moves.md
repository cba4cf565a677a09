# The feed could not follow a range through some moves

Area: the change feed. State: fixed.

**Found by** a model tester. After three reshards the oldest start was `REWOUND`. After a move and a forced recovery, or `open-lost-ranges`, it was `RETRYABLE` for good.

**Cause.** A shard that had dropped a departure took a later arrival for it. A target went by versions to tell that a range was on its way, but a recovered source gives the range up again at a higher one. An opened range came from its own shard, so its start went round in a circle.

**Fix.** A consumer remembers which shard has sent it back. A range is on its way only while the target has its offer; otherwise the place is `REWOUND`. The oldest start is after a lost departure, and any start is after the opening of a lost range.

**Test.** `internal/storage/store/feedplaces_test.go`, `TestAStartGoesBackToTheShardThatHasSentIt`.

**Cost.** A cursor is `REWOUND` too if the target's loss has made the source take the range back, although it may have missed nothing.
