# A head without clocks replays a name that has ended

Area: request IDs. State: fixed.

**Found by** a model tester. Release 0.6.0 has it too.

**How it showed.** With members of 0.6.0, nodes restarted while they reached only the leader. All 72 new calls under names that had ended got the old outcome, and had no effect.

**Cause.** Such a head lets nothing end until it has read the clocks of most members. It took a row that had not been ended for one that was still in force.

**Fix.** Until it can tell the time, it answers as retryable if the ID has an end, and the call began after that or does not say when. A call that began before the end is replayed as ever.

**Cost.** Those calls wait until the head hears most members, as its other calls with a lifetime already did.

**Test.** `TestAHeadWithoutClocksReplaysNoNameThatMayHaveEnded`.
