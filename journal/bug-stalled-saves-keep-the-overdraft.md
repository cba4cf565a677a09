# A few stalled saves held up sound shards' calls (partly fixed)

**Found by** the model tester of the clients.

**How it showed.** On nodes of 512 MiB, sound shards' calls waited 9 s behind (1) four saves of 400 kB to each of 13 stalled partitions on a stream, (2) three of 4 MiB to one on a stream, or (3) four single ones of 4 MiB. One call was refused only after 28 s, not 10.

**Cause.** A line admitted four calls of any size, so stalled calls came to hold the one overdraft of `gateway_large`. Its stream was then not read, and other large calls waited. Each piece of a body had its own 10 s to wait for memory.

**Fix.** A single commit that overdraws is not made until a call before it in its line is answered. One of a stream or batch is held back so if its line is stalled. After 2 s without an answer it is refused, which is truly retryable, since it was never sent. In one run of the tester's script the three waits then were 1.1, 1.3 and 1.5 s. The waits of one message now share 10 s.

**Not fixed.** The overdraft may still go to commits whose line is empty, or on a stream or in a batch not yet seen to stall. Case 1 passes because each partition's first save fits, and the later ones find their lines stalled. Nothing tells such a shard from a sound one before the commit is made. These were thought through and not built:

- Ending the calls as `UNKNOWN` while others lack memory. A shard that is only slow might never finish one.
- Refusing large commits to idle lines. That refuses sound shards' calls.
- Reading on while a stream overdraws. Its memory would have no bound, and other callers would still wait.

**Test.** `TestStalledSavesLeaveTheOverdraftToOthers`, `TestAFewStalledSavesHoldUpNoStream` and `TestAMessagesWaitsForMemoryShareOneLimit` failed before. `TestAShardsFirstStalledSaveHoldsUpNoStream` is marked as a known bug, and shows the simplest form of what is left: one save that overdraws alone.
