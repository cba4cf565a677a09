# A sound shard's slow answers hid a stalled shard's reads

Area: the gateway. State: fixed.

**Found by** the model tester of the gateway's fixes. [Counting travel as life](slow-link-saves-give-way.md) had caused it an hour before.

**How it showed.** With answers at 5 MB/s, a batch with one stalled read kept a 128 MiB node's overdraft while another caller loaded 500 kB again and again. A sound shard's save of 4 MiB was refused after 10 s.

**Cause.** Any large frame that was slow to arrive counted as progress for every lane of its connection.

**Fix.** Answers come in the order in which they were made. So a call no longer counts as travelling once one that was sent over a second later has been answered. The finder's save now applies in 0.2 s.

The same tester saw by reading that a refused commit reserved the size of the commit before it. The size is now reset.

**Test.** `TestOtherAnswersOnTheirWayHideNoStall` and `TestARefusedCommitHasNoSize` failed before.
