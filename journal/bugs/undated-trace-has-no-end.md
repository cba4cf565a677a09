# An undated call's trace freed another use, or barred its name for good

Area: request IDs. State: fixed with a limit.

**Found by** a model tester, and by the simulator as seed 770013859 of 9dbf2c86.

**How it showed.** With a home from an older export, the end of an undated use let a paid guest be paid again. After any forced recovery that end freed nothing, and the name stayed barred. The seed was the second case: a recovery had lost the name's erasure, and the ID then ended.

**Cause.** Such a trace had no end, so the home erased all traces up to a time, or none.

**Fix.** The trace [ends with its keep, and keeps its row for good](../clocks-and-traces.md). No end lifts a trace any more, and neither does the erasure of an outcome without a time.

**Cost.** A trace that release 0.8.0 or earlier left for such a call stays until an operator frees the name.

**Test.** `TestTheEndOfAnUndatedUseFreesNoGuestThatIsNewerThanItsHome`, `TestAnUndatedNameIsFreeAfterItsEndInAShardThatHadAGap`, `TestErasingAUseFromLevel1LiftsNoTraceOfALaterOne` and `TestAnUndatedCallsTraceOutlastsItsEndAndLaterUses`.
