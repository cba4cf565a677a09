# A rebuild preferred an abandoned history

Area: recovery. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** Two histories had gone on after rebuilds of different generations. A third rebuild took the higher number, and reads missed the running chain's writes.

**Cause.** Rivals were recognised only within one generation.

**Fix.** A copy is a rival if it has writes of a rebuild that the highest history never went through, or of a chain that is still running. The shard then waits for the operator. That costs an `accept-loss` where the higher history was the right one, since nothing shows the order.

**Test.** `TestARebuildDoesNotPreferAHistoryForItsGeneration`.
