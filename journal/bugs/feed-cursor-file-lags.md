# A cursor file lagged far behind a slow reader

Area: the change feed. State: fixed.

**Found by** a model tester. A kill repeated the lines of 15 s.

**Cause.** The command saved only between batches, which have up to 8 MiB.

**Fix.** It writes 64 lines at a time, and can save a cursor amid a batch. A place that is amid a snapshot or a move stays at the batch's start.

**Test.** `TestACursorAmidABatchPassesNoLaterRecord`.

**Cost.** More and smaller writes.
