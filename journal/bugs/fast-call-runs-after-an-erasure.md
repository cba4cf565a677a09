# A call from exactly a minute ahead ran again after an erasure

Area: request IDs. State: fixed.

**Found by** the simulator, as seed 770015922 of 9dbf2c86, and then by a model tester.

**How it showed.** The call got a replay. Its ID was erased in the same millisecond, and its retry applied.

**Cause.** The erasure's fence is a minute past the shard's time, and that very beginning was still accepted.

**Fix.** A repeat from exactly a minute ahead is refused, unless the outcome is from the same millisecond. Then the erasure moves the shard's time on, as it always has.

**Cost.** None. A fence that is a millisecond later would have been offered, and refused as too far ahead, while the shard's time stands still.

**Test.** `TestACallThatIsAMinuteAheadDoesNotRunAfterItsReplayAndAnErasure`. The simulator's model now allows the refusal at exactly a minute.
