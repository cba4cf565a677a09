# A follower's map halted a sound service

Area: recovery. State: fixed.

**Found by** the model tester of the core, in the fix that lets a node take its map from any process.

**How it showed.** With nodes that were removed and not yet stopped, and a leader on busy cores, the service said that it was older than the nodes' folders. It repaired nothing more until a rebuild. No folder was lost or old.

**Cause.** A follower can apply a change before the leader does, and give it to a node that no leader feeds. That node's next hello knew a version or an epoch that the leader's state lacked. The leader was a true one, so its halt committed.

**Fix.** A hello waits while a change is in flight, and is judged before the next is decided. The leader's state then has all that any member can have applied. Refusing such a hello and letting the node try again was rejected: a service on old folders could pass the node's version meanwhile, and lose the evidence. Cost: a registration may wait for one commit.

**Test.** `TestANodeThatKnowsTheChangeInFlightHaltsNothingAndOneThatKnowsMoreDoes`, which failed before the fix.
