# A fast head that nobody outvoted barred trades for a day

Area: request IDs. State: fixed.

**Found by** a model tester, in [the fixes for wrong clocks and undated calls](../clocks-and-traces.md). No release had it.

**How it showed.** The service had one member, or the head reached only the leader. Its clock was a day ahead during a check with a gap. All trades were then `TOO_OLD`, and an export could not be imported.

**Cause.** The loss was dated by the later clock, and a gap keeps that date.

**Fix.** A check with a gap ends only while the clocks agree or the head is outvoted. The gap's date is no later than that moment.

**Cost.** Such a check waits for as long as the clock is wrong, or the head has not heard the members. The status says so.

**Test.** `TestAFastHeadThatNobodyOutvotesLeavesNoGapInTheFuture`.
