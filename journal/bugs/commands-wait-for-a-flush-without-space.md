# Verify, backup and export never ended while a flush waited for space

Area: disk space. State: fixed.

**Found by** the model tester of the operator's tools, for `verify`. Backup and export then hung in the same state.

**How it showed.** Another program filled one node's disk. Once the flushes had had their half of the reserve, the commands printed nothing more until there was space. The manual says that they fail with `no space left on device`.

**Cause.** A checkpoint that finds no space fails, but it is queued behind a flush, which tries again without end and told nobody. The head polled for the checksum as long as the epoch lasted, and a capture waited as long as its database was open.

**Fix.** A flush that has found no space for 5 s marks its database as stuck until it succeeds. A capture then stops waiting, and a member says so when the head asks for its checksum, in a field that older heads pass over. So does a member that cannot apply the checksum's entry, because another shard's stuck flush holds the memory. A copy for another node still waits: its receiver would only ask again.

**Cost.** A backup that would have outwaited a full disk now fails, and must be repeated.

**Test.** `TestNoCommandWaitsWithoutEndForAFlushThatFindsNoSpace` and `TestAMemberThatWaitsForSpaceEndsTheComparison`.
