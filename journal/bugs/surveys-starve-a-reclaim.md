# Surveys kept a source from taking its range back

Area: resharding. State: fixed.

**What was wrong.** A source takes a released range back once the target says that it lacks the copy. Any shard's question in a survey voided that word, since a target that has lost entries may have the copy again. While `open-lost-ranges` was ordered again and again, questions came faster than the target could answer, and the range had no owner.

**How it showed.** In one of 4,000 seeds with moves, once they had as many faults as the others. The real command waits for moves to rest before each order, so it would only have been delayed.

**The fix.** Only a question from a shard that is in doubt voids the word. `TestASourceTakesItsRangeBackAmidSurveys` fails without that.
