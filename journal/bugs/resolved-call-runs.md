# A call ran after its resolve had said that it never would

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** A `Txn` with a keep was `RETRYABLE`. After the keep, `ResolveTxn` said `TOO_OLD`, and the next `Commit` was applied.

**Cause.** The resolve stops the call at its beginning. It left no mark in the `Txn`, which then took the shard's offer of a new beginning.

**Fix.** `ResolveTxn` binds the `Txn` to its beginning. The other clients have only the plain resolve, which cancels the ID for good.

**Test.** `TestAResolvedCallTakesNoOffer`.

**Cost.** None.
