# Tests could wait for ever for their turns

Area: tests. State: fixed.

**Found by** a model reviewer, who read the change that gave every cluster a turn.

**How it showed.** With two turns free, `TestSlowDNSKeepsNobodyOut` hung until its time limit. The full CI on 32 cores has turns to spare, so only smaller machines were at risk.

**Cause.** A test kept its turn while it waited for something that needed another. That test runs itself again in namespaces, and the second run asked for a turn of its own. Two tests of refills kept theirs while their paused subtests queued behind tests that waited for turns. Only the first case was seen to hang. The simulator can ask for all of a small machine's turns, and no other test gets one meanwhile.

**Fix.** The run in namespaces has its own temporary folder, and so its own turns. A subtest does not pause in its parent's turn.

**Cost.** Four subtests of one refill test run one after the other.

**Test.** `TestASubtestDoesNotPauseInItsParentsTurn`. The first case was run by hand with two turns free, and then passed in 51 s.
