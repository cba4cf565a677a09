# An undated call's trace freed another use, or barred its name for good

Area: request IDs. State: fixed with a limit.

**Found by** a model tester, and by the simulator as seed 770013859 of 9dbf2c86.

**How it showed.** With a home from an older export, the end of an undated use let a paid guest be paid again. After any forced recovery that end freed nothing, and the name stayed barred. The seed was the second case: a recovery had lost the name's erasure, and the ID then ended.

**Cause.** Such a trace had no end, so the home erased all traces up to a time, or none.

**Fix.** The trace [ends with its keep, and keeps its row for good](../clocks-and-traces.md). From level 4 on no end lifts a trace, and at no level does the erasure of an outcome without a time.

**Cost.** Such an outcome has up to a dozen more bytes. One from below level 4 still lifts traces, since its guests may have run release 0.8.0. A trace from that release still stays after a loss.

**Test.** `TestTheEndOfAnUndatedUseFreesNoGuestThatIsNewerThanItsHome`, `TestAnUndatedNameIsFreeAfterItsEndInAShardThatHadAGap`, `TestErasingAUseFromLevel1LiftsNoTraceOfALaterOne` and `TestAnUndatedCallsTraceOutlastsItsEndAndLaterUses`.
