# A repeat that asks for a longer life outlasted the mark

Area: request IDs. State: fixed.

**Found by** the simulator, in the seeds 41055333, 41093206 and 41146364, among others. In each the shard's time leaps by two hours.

**How it showed.** One call commits a name with an end. A second begins before that end, and asks to keep the name for good, or for longer. An attempt of the second that comes once the mark has gone runs, or gets the outcome of the name's next use. That is over an hour after the end.

**Cause.** A mark's life follows the first call's time to keep. After that, only a call's own time to keep turns it away.

**Tried.** Raising the shard's earliest call at every end, as an erasure does, stops the test's repeat. But every call that began over an hour ago is then too old on any shard where IDs end, even a first one under a new name. That would break programs of 0.6.0, so it was left out. Lengthening the mark at a replay would miss the calls that have not yet arrived, and keeping every mark would undo the point of an end.

**Fix.** The earliest call rises after all, when a mark is dropped or loaded: see [one fence](../one-fence.md). An old first call gets an offer, and so can still run.

**Test.** `TestARepeatThatAsksForALongerLifeNeverRuns`.
