# A stream's read of a sound shard gave way after it had waited for memory

Area: the gateway. State: fixed.

**Found by** the model tester of the gateway's fixes.

**How it showed.** On a node of 256 MiB, three callers each read two values of 4 MB on a stream, over links of 2.5 MB/s. One was refused after 3.6 s with "the shard does not answer". Single reads were all answered.

**Cause.** It came with [giving way](stalled-saves-keep-the-overdraft.md). In `ticket.startRead` the call keeps its place in the line while it waits for memory, and the shard's first answer is never noted. So the line has stood still for 2 s when the call gets the overdraft.

**Fix.** The call leaves its line as answered before it waits, and joins again afterwards, as `service.Read` does.

**Test.** `TestAReadThatWaitedForMemoryDoesNotGiveWay` failed before the fix.
