# The scripts' test across changes of head failed while its own pause lasted

**Found by** the lead, in two full runs of CI on a crowded machine.

**How it showed.** A small call on a stream was refused as retryable, with no room for more calls that wait for its shard.

**Cause.** The test had just been made to excuse a refusal only if the epoch had changed. But a gateway rightly refuses once a shard has stood still for half a second and its calls hold their share, and the paused head may not have been replaced by then.

**Fix.** A call that the gateway turned away for a stall is repeated if the test had a head paused during it. The form before that excused such messages with no fault at all. My first version excused any retryable call during a pause; the model tester of the last fixes saw that this was looser, and named the present condition. `TestScripts` has no pause, and is unchanged.

The same run, at a load of 300 to 450 on 32 cores, had two more failures, and I changed neither test then. In `TestPromisesHoldUnderFaults` a node was declared down during the check of limits, so an invalid commit ended as unknown. `TestExpiredCallsDoNotHoldUpLiveOnes` [needed speed](bug-expired-calls-test-needs-speed.md).

**Test.** `TestScriptsAcrossChangesOfHead` itself.

**Second reading,** by a model that wrote none of it. The present form is stricter than that of a570c7c. That one repeated a call after a gateway's word of a stall or a change of epoch. This one also needs a pause during the call for the first. The cluster, the scripts and the three changes of head are the same.
