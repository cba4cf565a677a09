# Calls that waited for a guest stopped a whole gRPC stream

Area: several partitions. State: fixed.

**Found by** the model tester of clients.

**How it showed.** With 2,500 trades a second that named a guest which was down, the stream's other calls waited for up to 6.7 s.

**Cause.** A stream excused stalled calls by their home, and only those of 8 partitions.

**Fix.** It groups the calls over several partitions by the shards that they name, and excuses every group that has had no answer for 0.5 s. Once those have the stream's share, further calls of such a group are retryable at once.

**Test.** `TestAStalledGuestHoldsUpNoOtherCallOfAStream`.
