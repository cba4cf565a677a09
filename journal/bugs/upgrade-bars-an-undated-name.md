# An upgrade barred a name that release 0.8.0 had committed undated

Area: request IDs. State: fixed.

**Found by** a model tester, in [the fixes for wrong clocks and undated calls](../clocks-and-traces.md). No release had it.

**How it showed.** The name had a guest and a keep, and ended after the upgrade. Every new call with that guest was `TOO_OLD`.

**Cause.** Its trace had no end, and the home no longer erased it.

**Fix.** An outcome from level 4 says that its traces end. Any other erases them at its end, as in that release.

**Cost.** Such an outcome can still free a guest whose home has older rows.

**Test.** `TestAnUndatedNameOfRelease08EndsInItsGuestAfterTheUpgrade`.
