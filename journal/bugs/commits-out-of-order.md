# A Commit that overtook another was dropped, and an auction house stood still

Area: several partitions. State: fixed.

**Found by** a developer, who timed an auction house after [the tail began to send letters](../the-tail-sends.md).

**How it showed.** With 2,000 trades in progress, 8 runs of 18 had a p99 of 1 to 9 s instead of 50 ms, and in half of those calls failed. None of 10 did while the head sent all letters.

**Cause.** A guest applies holds that follow each other in order. It dropped a Commit that came before its leader's, and left it to the home to repeat. The home repeats up to a second later, and in no order, so each repeat ended only the first few holds of a long line. Letters could always be late or lost, as in a failover, but on a sound link they kept their order. Now an entry with more than 32 KiB of letters left the rest to its head, and the tail's letters of the next entry overtook those.

**Fix.** Such a Commit stands behind the hold that it follows, as any waiting call does. Then none of 10 runs stalled. One that carries moved values is still dropped while waiting calls have all their memory.

**Tests.** `TestCommitsThatOvertakeTheirLeadersWaitForThem`.
