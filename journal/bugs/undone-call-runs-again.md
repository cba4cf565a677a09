# An attempt from before a partition's restore ran again

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A retry with its first `began_at_ms` brought an undone exploit back.

**Cause.** The restore deleted the ID's row, and left no mark.

**Fix.** The head fences every ID that a step of a restore removes or replaces, in the same entry, through the function that `forget-ids` uses.

**Cost.** For an hour, a new delivery of an undone ID must say when its call began. The Go and TypeScript clients do.

**Test.** `TestNoAttemptOfAnUndoneCallRunsAgain`.
