# A spill forgot what was committed

Area: recovery. State: fixed with a limit.

**Found by** a model tester, from the last line of [an earlier fix](hole-hides-commits.md).

**How it showed.** On real processes, beyond f. A stand-in logged 20 writes, and 400 MB for another shard moved them to a spill. The full members came back from snapshots, and the first of the 20 was damaged. The shard opened with no command and missed all 20, although 19 were intact on a live node.

**Cause.** A spill was made from entries, which are a position and a payload. The distance from the commit point is in the record's header, and was left at zero.

**Fix.** A spill is made from the records themselves, so it keeps whatever a header says. Nothing else copies records within a log. Release 0.5.0 reads the field wherever it is set.

**What is left.** Spills that an earlier release wrote.

**Test.** `TestASpilledEntryStillShowsWhatWasCommitted` failed in 19 of 20 runs without the fix. Its first version passed without it: a start reads a spill only once a checkpoint names it, and until then the old segment.
