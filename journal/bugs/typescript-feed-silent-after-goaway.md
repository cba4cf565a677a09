# A quiet TypeScript consumer yielded nothing after a GOAWAY

Area: clients. State: fixed.

**Found by** a model tester of [an earlier fix](feed-empty-batch-while-behind.md), which caused it. No release has it.

**How it showed.** An HTTP/2 proxy was reloaded, and kept the stream. No batch and no error came after that, so the cursor grew old.

**Cause.** An empty batch waits for a ping, and a closed session cancels its pings.

**Fix.** A failed ping ends the stream, and the consumer connects again.

**Test.** "a quiet consumer goes on after a GOAWAY".
