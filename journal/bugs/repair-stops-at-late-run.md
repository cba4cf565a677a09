# A busy record still stopped `Repair`, if the deadline fell within a commit

Area: clients. State: fixed.

**Found by** a model tester, who tried to break [the first fix](repair-stops-at-one-record.md).

**How it showed.** With 24 busy lots and the nodes 60 ms away, `Repair` ended as unknown after 12 s, with half of 1,000 lots missing.

**Cause.** It passed over only an update that ended as a conflict. A starved one ends as unknown or retryable when its last run is cut short.

**Fix.** It also passes over those outcomes, if the update has met a conflict. Without one they still stop it, so a shard that takes no writes is reported at once. A late commit does no harm, since it guards the record.

**Test.** `TestTables`, in "pass a busy record whose last run is late".

**Cost.** None.
