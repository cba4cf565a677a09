# A node's wrong clock made sound calls invalid

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A node whose clock was in 2000 refused undated commits with a name. One that was a minute behind said that a past start of the feed was in the future.

**Cause.** The client inside a node dated calls, and judged starts, by the node's own clock.

**Fix.** It goes by the cluster's time once that is known. So does the check after a loss.

**Cost.** None that was measured.

**Test.** `TestAClientInANodeGoesByTheClustersTime`.
