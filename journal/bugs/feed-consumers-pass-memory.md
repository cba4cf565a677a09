# Consumers took a node far past its memory

Area: memory and overload. State: fixed.

**Found by** a model tester. 400 of them and one commit of 8 MB took a node of 1 GiB to 3.

**Cause.** The gateway read an answer before it reserved memory for it.

**Fix.** An answer that is far larger than was asked for stays unread until the consumer's own goroutine has reserved its length. So a paused consumer holds none. A consumer whose cursor keeps one partition no longer counts as a wide one.

**Test.** `TestExtremeTransactionsAndStarts`, `TestACursorOfOnePartitionIsNoWideConsumer`.

**Cost.** Such an answer is read while the consumer's other answers wait.
