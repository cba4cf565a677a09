# With the feed off, an admin could read erased values

Area: security. State: fixed with a limit.

**Found by** a model tester of the defaults.

**How it showed.** A commit over two partitions stored a player's address. After it was deleted, `EachPart` still gave it, also after `feed --off`.

**Cause.** Parts are kept for 72 hours as evidence for `half-applied`, and had their small values. Turning off a feed that was off did nothing.

**Fix.** From level 2 on, a part that is made while the feed is off has only the lengths of the values that it puts, and `feed --off` always drops the parts.

**Still open.** Keys, IDs and counters stay. So does a value that such a commit has itself replaced or deleted: after a loss that may be the only copy of a traded item.

**Cost.** With the feed off, `half-applied` prints no value that was put. One that has not been replaced can be read from its key.

**Test.** `TestWithNoFeedPartsHaveNoNewValuesAndCanBeDropped`.
