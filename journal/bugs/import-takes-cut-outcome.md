# An import took an outcome that was cut short

Area: backups and archives. State: fixed.

**Found by** a model tester.

**How it showed.** Every call with that ID was unknown for good.

**Cause.** Only the length of `outcome_bytes` was checked.

**Fix.** The outcome must decode to its end. `forget-ids` still erases one that an earlier release has taken. A cut that falls exactly between two results of gets goes unnoticed, since those have no count.

**Test.** `TestAVerdictThatIsCutShortIsNotAdopted`.

**Cost.** None.
