# The feed dropped the live values of a range that had moved

Area: the change feed. State: fixed.

**Found by** two model testers. After a reshard the feed omitted 158 of 400 values that nobody had replaced, and a restore from an archive emptied them.

**Cause.** Below the floor of the values, the collector takes any value whose row no longer has it. That assumes that a later record replaces it. A move erases rows with no such record.

**Fix.** A value whose range has left stays until its record goes, in the collector and in a flush. A reader that misses a value looks at the floor again, and says `TOO_OLD` if the record has gone meanwhile. One floor for both would have been simpler, but then saves would push trades out of the feed.

**Test.** `TestTheValuesOfARangeThatHasLeftStayWithTheirRecords`.

**Cost.** The source gives back the space of values written within `--keep` that much later. Where room is scarce they count as records, at their size when written, so a move can shorten the feed there. No format changes.
