# A move that ended without the service stopped trades between partitions

Area: resharding. State: fixed.

**Found by** the model tester of the core.

**How it showed.** Two members died during a `reshard`. Commits in one partition applied, but 4 of 16 pairs ended as unknown.

**Cause.** Letters go by the service's map, so they reached the former owner. That passed on only those not marked as repeated, and marked them so. An answer inherits the mark, and was dropped.

**Fix.** Being passed on is a mark of its own, which no answer inherits.

**Cost.** One bit of a message, from level 2 on. At level 1 the bug remains.

**Test.** `TestAFormerOwnerPassesEveryLetterOnOnce`.
