# A rebuild picks the chain that the halted service has closed

**Open.** Found by a model tester. Release 0.6.0 also picks the older chain.

**How it showed.** A shard was drained from three nodes to three others. The members and the first three went back to older folders while the others hung or were stopped. When those returned, the service halted and closed the old chain. `rebuild-membership`, with all six nodes present, reopened that chain. Every write since the folders were copied read as missing, and the other three nodes kept those writes under an alarm.

**Cause.** The old service resumes the shard in a higher epoch, so that chain counts as the newest. Its members have not restarted since, which `vouch` in `plan/vouch.go` takes for proof that it has the whole history. It clears `Unsure`, and only a shard that is `Unsure` is checked for rival histories.

**Cure to try.** Let `vouch` clear `Unsure` only once every present copy has reported and `rivals` finds none. Two histories then wait for `accept-loss`. The cost is that a sound shard also waits for those reports. As a trial, `vouch` was made to clear nothing, and the test no longer showed the loss. Nothing else was run with that change.

**Test.** `TestARebuildDoesNotChooseTheChainThatTheHaltHasClosed`, marked as expected to fail. It runs the case of the hung nodes in the planner's model.
