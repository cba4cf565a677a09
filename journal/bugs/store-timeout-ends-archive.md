# One answer of 408 ended an archive or a standby

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** Both commands exited after a load balancer's time-out.

**Cause.** Every status under 500 counted as lasting, but for a short list.

**Fix.** The list is turned round. Only the codes that need an operator are lasting, such as a wrong key or a missing bucket.

**Cost.** After an unknown refusal a backup tries for its `--timeout`, and an archive waits and says why.

**Test.** `TestAStore/may_get_over_an_answer_that_it_does_not_explain`.
