# `catena wait` trusts links that nothing uses

Area: commands and monitoring. State: fixed with a limit.

**Found by** a model tester.

**How it showed.** In two ways, both also in 0.8.0. A spare node could reach the members and not the chain, with `--replicas 2` or `--min-copies 3`; the wait ended, and the next stop closed the shard. Or the two followers of the membership service could not reach each other; the wait ended, and the leader's stop left no leader.

**Cause.** `chainWithout` took a link for sound unless it was known to be cut, and the wait had only the leader's view of the members.

**Fix.** Where a stop would need a spare node, a status has that node's links to the chain checked, and names a risk until they have passed. Every member now asks the others twice a second, as the leader did, and tells which did not answer. The wait goes on while any misses another.

**Cost.** With two racks, `--replicas 2` or `--min-copies 3`, a status keeps such checks going for about 12 s, and the first shows a `stop_risk` that only says so. A scrape of the metrics starts none. A member's answer has a new field.

**Rejected.** Checking only for `wait` would need a second kind of status, since callers share one answer.

**Left.** A member of 0.8.0 does not tell whom it misses, and a leader of 0.8.0 checks nothing. A cut of the last second may not show yet. The link between a chain's head and tail is still taken for sound.

**Tests.** `TestASpareCountsOnlyOnceItHasReachedTheChain` and `TestAWaitGoesOnWhileTwoFollowersCannotReachEachOther`.
