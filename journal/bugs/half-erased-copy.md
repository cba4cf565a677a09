# A half-erased copy counted as sound

Area: recovery. State: fixed.

**What was wrong.** An erase is two records in the log: one disowns the database, and the next drops the entries. If the power failed between them, the next start deleted the database, kept the entries, and skipped the check for damage. A damaged copy that was being discarded then counted as a member's disk again. The recovery demanded its last entries, which lay behind a hole, and asked for `accept-loss`. No write was lost.

**How it showed.** In seed 3268710 on build ae6faa58, one of some 290,000.

**The fix.** After it has deleted a disowned database, a start makes the same check as any other. `TestAHalfErasedCopyCountsAsDamaged` fails without that. The simulator's log now also remembers its lost entries through a disowning, as the real one does.
