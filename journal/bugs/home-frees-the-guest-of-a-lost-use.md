# A recovered home freed the guest of a use that it had lost

Area: several partitions. State: open.

**Found by** reading the code, and then by tests.

**How it showed.** A forced recovery lost a named ID, and another use of the name ended or was erased. A new delivery of the lost one then paid its guest again. The other use had to be undated, to be from below level 2, or to end at the same moment as the lost one.

**Cause.** The home told the guest of the other use by a time, which also covered the lost one.

**Fix.** A home that knows of a loss [no longer does so](../a-home-that-has-had-a-loss.md). Two of the three ways [have since gone altogether](undated-trace-has-no-end.md). The third, of two uses that end together, remains where an import or a copy has made a home older than its guests, and no shard knows of a loss.

**Test.** `TestTheEndOfAnUndatedUseFreesNoGuestThatComesBackLater`, `TestErasingAUseFromLevel1LiftsNoTraceOfALaterOne`, `TestAfterALossAThawEndsNoKeepEarly` and `TestAnImportStoresNoIDBeforeItsShardHasTheLoss`.
