# A seal did not ask a node that kept a copy

Area: recovery. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** `accept-loss` started a shard empty, while a live node kept a whole copy under an alarm.

**Cause.** A node that was declared destroyed left the list of former members, and its return did not put it back.

**Fix.** A seal asks the late and alarmed nodes, and every node that reports a copy. An alarm ends when a recovery takes its writes in.

**Test.** `TestAnAcceptedLossGoesOnFromAKeptCopy`.
