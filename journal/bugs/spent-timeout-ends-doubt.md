# A paid order was `INVALID` when its repeat had no time left

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** A retry loop gave each try what was left of a budget. After `UNKNOWN`, a timeout below 0 was `INVALID` in TypeScript and Python, which says that nothing has happened.

**Cause.** The check of the timeout came before the `Txn`'s doubt was looked at.

**Fix.** A call's timeout of 0 or less is a deadline that has passed, as in Go. The call is `RETRYABLE`, or `UNKNOWN` if it is in doubt.

**Test.** `test_a_call_with_no_time_left_keeps_the_doubt`, and its like in TypeScript.

**Cost.** None.
