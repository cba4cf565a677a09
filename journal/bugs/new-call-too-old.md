# `AsNewCall` had no effect after `CommitAsync`

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** The next commit was `TOO_OLD`.

**Cause.** That commit took in the asynchronous one's end, and with it the old beginning.

**Fix.** `AsNewCall` takes those ends in first, and is deaf to later ones. A commit that is still under way leaves the `Txn` in doubt.

**Test.** `TestANewCallBeginsAnewAfterCommitAsync`.

**Cost.** None.
