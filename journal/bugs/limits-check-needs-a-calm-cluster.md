# The check of limits failed when a chain changed under it

Area: tests. State: fixed.

**Found by** one full run of CI at a load of 300 to 450 on 32 cores.

**How it showed.** In `TestPromisesHoldUnderFaults` a node was declared down during the check of limits, and an invalid commit ended as unknown. With six such checks at once on real processes, and a node paused for 2.5 s at a random moment, 6 of 60 failed so.

**Cause.** The check was wrong. Some mistakes are found only by the shard's head. Once an attempt may have arrived unanswered, the guarantees allow only the ID's real outcome or unknown, and invalid is not recorded under an ID. The check assumed that no call is ever sent twice.

**Fix.** A write that ends unknown is repeated under its ID, and the last answer must be the one that was demanded before. Had an earlier attempt been applied, that would be a replay. It is repeated only if an epoch has changed since the check began, or if the call took the 2 s after which a client replaces a silent connection. So on a calm cluster an unknown still fails the check. The same two reasons let the last spend of `mistakes` be a replay, which only its own body can be. Each repeat is a new `Txn`, since one that has ended unknown is never called invalid again.

**Failed attempts.** The first repeated only the Go client's commits, but the pauses hit a JSON call: 5 of 60 still failed. The second accepted only a changed epoch, and 1 of 150 failed. I did not trace that one. With all processes paused together, two calls ended unknown after about 3 s and no epoch changed, which is the second reason.

**Test.** The check itself. It passed 180 times of 180 with a node paused, and 48 of 48 with all processes paused. Those runs met 13 such answers.
