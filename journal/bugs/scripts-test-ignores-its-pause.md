# The scripts' test across changes of head failed while its own pause lasted

Area: tests. State: fixed.

**Found by** two full runs of CI on a crowded machine.

**How it showed.** A small call on a stream was refused as retryable, with no room for more calls that wait for its shard.

**Cause.** The test had just been made to excuse a refusal only if the epoch had changed. But a gateway rightly refuses once a shard has stood still for half a second and its calls hold their share, and the paused head may not have been replaced by then.

**Fix.** A call that the gateway turned away for a stall is repeated if the test had a head paused during it. The form before that excused such messages with no fault at all. My first version excused any retryable call during a pause; the model tester of the last fixes saw that this was looser, and named the present condition. `TestScripts` has no pause, and is unchanged.

The same run, at a load of 300 to 450 on 32 cores, had two more failures, and I changed neither test then. In `TestPromisesHoldUnderFaults` a node was declared down during the check of limits, so an invalid commit ended as unknown. `TestExpiredCallsDoNotHoldUpLiveOnes` [needed speed](expired-calls-test-needs-speed.md).

**Test.** `TestScriptsAcrossChangesOfHead` itself.

**Second reading,** by a model that wrote none of it. That form was stricter than that of a570c7c. The older one repeated a call after a gateway's word of a stall or a change of epoch. The newer also needed a pause during the call for the first. The cluster, the scripts and the three changes of head are the same.

**It still needed speed.** With the race detector on three crowded cores, that model saw it fail in two ways, with no pause and no change of epoch. Small calls on streams were turned away for a stall, which a busy machine causes as well as a pause does. And one of the four doors' greatest requests waited its 10 s for memory behind the others. The manual allows both, and `TestScripts` could meet them too.

**Second fix.** Both tests now time their calls, and no longer watch the pause. A word of a stall is excused only if one of their calls has taken half a second, and "no room" only if the call itself has taken 10 s. The second is an excuse that a570c7c lacked. Two things are stricter than there: each repeat needs its own excuse, and a call that was turned away as retryable must not come back as a replay.

**Third reading,** by another model, which had the gateway claim a stall at random. The form that watched the pause caught that in 7 of 7 runs, and the second fix in 4 of 7, since any call of half a second excuses all others for 2 s. `TestScripts` had also gained excuses without having failed. It has none again, and caught the planted fault in 2 of 3 runs in either form. The test across changes of head stays **weaker than the form that was wrong,** and stricter about stalls than that of a570c7c. No witness of a stall was found that a client can see and that needs no speed.
