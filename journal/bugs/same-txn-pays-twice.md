# One Txn applied twice

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** It was applied, or retryable, and was committed again after its ID had ended.

**Cause.** Only doubt kept its beginning.

**Fix.** Its first commit under an ID sets the beginning for good.

**Test.** `TestATxnIsOneCallWhateverItsCommitsEndAs`, and "a Txn is one call, whatever its commits end as".

**Cost.** A program that uses a name again needs a new `Txn`, or `Reset`.
