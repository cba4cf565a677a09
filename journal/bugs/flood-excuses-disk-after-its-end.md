# A flood excused a faulty disk for seconds after its end

Area: failover and repair. State: fixed.

**Found by** the author of [the rules for floods](../floods.md), in the planner's model.

**How it showed.** A disk that stayed slow after a large flood kept its places for 6 s more.

**Cause.** A disk's highest load was remembered for 15 s, since merges outlast a flood and a stall carries nothing.

**Fix.** Merges show in what the node writes and reads. Once those together are an easy load again, the memory excuses only stalls. Lasting waits then go by the last 2 s.

**Cost.** A sound disk that stays slow while it empties a cache of its own is replaced about 5 s sooner. I ran this only in the model.

**Test.** `TestADiskThatStaysSlowAfterAFloodIsReplacedAtOnce`. `TestAWeakDiskKeepsItsPlacesThroughTheMergesAfterAFlood` holds the other side.
