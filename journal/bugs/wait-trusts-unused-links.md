# `catena wait` trusts links that nothing uses

Area: commands and monitoring. State: open.

**Found by** a model tester.

**How it showed.** In two ways, both also in 0.8.0. A spare node could reach the members and not the chain, with `--replicas 2` or `--min-copies 3`; the wait ended, and the next stop closed the shard. Or the two followers of the membership service could not reach each other; the wait ended, and the leader's stop left no leader.

**Cause,** as read. `chainWithout` takes a link for sound unless it is known to be cut, and the wait has only the leader's view of the members.

**Not tried,** for lack of time: have the wait ask for a check of the links that a stop would need. There is no test yet.
