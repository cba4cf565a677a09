# An export had a state that the cluster never had

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** A write X waited for a stalled disk while an export began. W was then acknowledged on another shard, and a read after that lacked X. The export had X and lacked W.

**Cause.** The cut had all that each head had executed. Other shards went on before that had committed.

**Fix.** A head reports its pause only once its log has committed to the end. So at the cut's instant every shard shows exactly what the cut has.

**Cost.** The pause is longer by one commit. While a busy shard takes over 0.4 s to commit, no cut succeeds, and the command tries again for its `--timeout`.

**Test.** `TestAPauseIsNotReportedWhileAWriteHasYetToCommit`.
