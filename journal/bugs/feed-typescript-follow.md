# TypeScript's feed read the wrong cluster, missed a silent shard, and kept the process alive

Area: clients. State: fixed.

**Found by** a model tester. With one stray address, 38 of 60 consumers read another cluster. A process never exited after `next()` and `close()`.

**Cause.** `follow` did not look at the dispute that calls look at. Any response reset its timeout, although one shard gave none. Its timer held the process while the caller had a batch.

**Fix.** It checks the dispute before each stream and each response. A node's `RETRYABLE` counts from the first failure, until a stream has caught up or has outlasted the node's own timeout. The timer holds the process only while the caller waits.

**Test.** `clients/typescript/test/changes.test.ts`.

**Cost.** A wide consumer now ends with `RETRYABLE` while one shard stays down.
