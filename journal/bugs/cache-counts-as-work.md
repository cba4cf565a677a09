# An idle node's ledger never became empty

Area: memory and overload. State: fixed.

**Found by** `promisecheck --seed 506 --duration 3m --freezes 200 --archive 64`, before any release had it.

**Cause.** The collector's list of the latest saves was charged to the account `collection`. The list stays when the work ends, so it looked like a leak, and would have hidden one.

**Fix.** The list has its own bound, and is on no account.

**Test.** `TestTheLatestRowsAreNoWorkInProgress`.
