# A snapshot during a write made every member panic

Area: failover and repair. State: fixed.

**Found by** the model tester of the libraries.

**How it showed.** After one member's disk had stalled through a change of members and a snapshot, its election made the others panic with "can't leave a non-joint config", at every start.

**Cause.** HTTP handlers stepped Raft while its own goroutine was saving a Ready. A snapshot takes effect as it is stepped, and the Ready's older change of members was then applied on top.

**Fix.** Handlers only queue batches, at most 256, and Raft's goroutine steps them between two Readys. That also replaces the filter against answers that piled up on a full disk. A panic no longer waits for workers that need the mutex which it holds, so it ends the process. A service that has already committed such an entry still needs a rebuild.

**Test.** `TestASnapshotDuringAWriteIsNotOverlaidWithAnOlderChangeOfMembers` and `TestMessagesDoNotPileUpWhileAWriteWaits`.
