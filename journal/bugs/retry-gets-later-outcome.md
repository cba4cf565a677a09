# A retry got the outcome of a later call

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A purchase applied, its ID ended, and a new call with the name was refused. The first call's retry was told "refused".

**Cause.** Only a call that found no row was asked when it began.

**Fix.** [The row's stamp](../life-of-an-id.md#stamps) says which calls are from before it. They are too old.

**Cost.** Once a name has had an undated use and then another, only dated repeats get the replay.

**Tests.** `TestARetryNeverGetsTheOutcomeOfALaterCall`, `TestARetryThatOutlastsItsMarkGetsNoLaterOutcome`.
