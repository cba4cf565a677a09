# A late erasure took a later refusal

Area: request IDs. State: fixed.

**Found by** the simulator, in the seeds 41149243, 41167213 and 41252294 of commit d656e1be.

**How it showed.** `forget-ids` had listed a refusal or a cancellation from level 1. The name then got the same outcome anew, and a late attempt of the erasure took that one too.

**Cause.** A verdict without a stamp stood for any with its body and outcome. Only an applied outcome has a version that tells two uses apart.

**Fix.** An erasure must have the row's stamp. The model had excused most such cases, and now excuses none. Four tests or helpers that made up a verdict now list it, as the command does.

**Test.** `TestALateErasureFromLevel1LeavesALaterCancellation`.

**Cost.** None.
