# A shard opened on old disks although a damaged log had later commits

Area: recovery. State: fixed with a limit.

**Found by** the model tester of the operator's tools.

**How it showed.** On real processes, beyond f: after a power cut the head and the middle return from snapshots. The tail has its own folder, with one changed byte in the first of 40 later writes. The shard opened with no command, a read missed all 40 keys, and an applied ID ran again. The same happened after a rebuild, where release 0.4.0 had waited.

**Cause.** A damaged log cannot vouch for the end of history, and its entries past a hole [were only kept under an alarm](scarred-log-passed-over.md). Nothing in the files said that they had committed. A restarted replica knew no commit point past its database.

**Fix.** An entry's record has its distance from the commit point, in two bytes of the header that were always zero. A start reads it from each shard's last entry, and the replica reports it under a seal, as one that had kept running would. The planner already waits for `accept-loss` below any commit point that it has been shown. The proof goes when its entry does, so none outlives an erased copy or an abandoned history.

| Option | Why not |
|---|---|
| Go by the tail's role | Members pass an entry on before their own sync, so after a power cut the tail alone may have uncommitted ones |
| Go by the number of entries past the hole | Only bytes bound what is uncommitted, and 40 small writes are far below that |
| Wait for any entry past a hole | A power cut and one bad block are within f, and would then need an operator |
| A record of its own for the commit point | It costs 40 bytes for each entry, and must be dropped with every history that it is not on |

**What is left.** A hole that no intact entry shows as committed: in the last write, or among the last ones that were in flight together. Its files are those of a power cut just before the commit, with one bad block. That is within f, so the shard must go on in both, and no fix can make it wait. The entries behind the hole are kept under an alarm, or [set aside](two-scars-stop-shard.md) under one. Entries of earlier releases have no commit point, and at first [nor had those in a spill](spill-hides-commits.md).

**Cost.** One read for each shard at a start. Builds before this one refuse the records, as they have an unknown kind.

**Test.** `TestALogWithAHoleAmongCommittedWritesNeedsAnOperator` fails without the fix. Also `TestTheEntriesBehindAHoleShowWhatWasCommitted`. The simulator now checks that every reported commit point is true, and that no recovery ends below one. The tester's script holds with and without a rebuild.
