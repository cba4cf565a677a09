# After a pause of the members, nothing was repaired for twice as long

Area: failover and repair. State: fixed.

**Found by** the model tester of the core, in the fix for a leader whose rack flaps.

**How it showed.** All members were paused for 30 s, and a head died meanwhile. Its shard took its first write 60 s after they went on, while status said that all was whole.

**Cause.** The leader waits for the nodes for twice the time that it had no quorum. That assumed that Raft deposes it within seconds, but a pause keeps the term.

**Fix.** The wait also ends once a live node would have replaced its stream, which is after 5 s.

**Test.** `TestTheWaitForNodesAfterALongOutageEndsOnceTheyWouldHaveDialledAgain`, which failed before the fix.
