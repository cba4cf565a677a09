# The status named a lost range after a plain power cut

Area: recovery. State: fixed.

**Found by** a model tester.

**How it showed.** After a reshard and a power cut, the status said for up to 0.24 s that no shard owned some ranges, and advised a restore. Nothing was lost.

**Cause.** A new head reported the range table of its database, while the moves were still only in its log. The service publishes whatever a head reports, since a forced recovery may really have lost a move.

**Fix.** Until it has applied its epoch's opening, a head reports the newer of its own and the service's word on each range.

**Rejected.** Reporting no ranges until then. A range that only the database has must reach the service early, since that closes its former owner.

**Cost.** A move that a recovery has lost leaves the map up to one tick later.

**Test.** `TestAHeadTakesBackNoRangeBeforeItHasAppliedItsOpening`.
