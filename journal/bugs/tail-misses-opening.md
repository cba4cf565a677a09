# A tail that missed the opening at a change of leader blocked its shard

Area: failover and repair. State: fixed.

**Found by** the model tester of the chains.

**How it showed.** The tail lost the service just after it had asked for the opening, and the leader died. The shard took no call, and status said that it did.

**Cause.** The leader guessed from the time of the last heartbeat whether an absent member knew of the last step, and a new leader guessed that it did. The guess was also wrong for a node that is heard and hears nothing.

**Fix.** The other members report an opening entry that has not committed half a second after the epoch was recorded as open. That report replaces the guess.

**Test.** `TestATailThatMissesTheOpeningIsReplacedByTheNextLeader`.
