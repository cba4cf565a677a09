# A node that release 0.2.0 took for destroyed dropped its writes after the upgrade

Area: upgrades. State: fixed with a limit.

**Found by** a fixer, as a lead.

**How it showed.** On real processes, beyond f. Under release 0.2.0 two members return from snapshots, the third is declared destroyed, and the shard goes on without a write. After the upgrade the third starts with its folder. It rejoined and dropped the write's only record, with no alarm.

**Cause.** That release recorded no rift, so the copy lay in none. Only the word itself is left, in the node's record.

**Fix.** A node that was destroyed in a record of format 1, and that last ran a release before 0.4.0, is marked as the record is read. The copies that it registers with are kept as too old to compare. A rift would not do, since its place is not known, and one over all earlier epochs would also cover the sound members.

**Cost.** Such a node needs a `discard` even if nothing was lost. An optional field in a node's record.

**What is left.** Release 0.2.0 kept no trace of an `accept-loss`, or of a recovery that went on after its grace period. Its state is then that of a recovery which left nothing out. The same holds once the node has registered with another folder. That was wrong: [the table is a trace](old-loss-erases-copy.md), and that fix has replaced this one.

**Test.** `TestANodeThatAnOldReleaseTookForDestroyedKeepsItsCopies` fails without the fix.

**The fix caused a bug,** which its model tester found on real processes, in 3 of 3 runs. If all of a chain's nodes had been declared destroyed and the shard had only waited, all came back under this alarm. No recovery could end it, and `discard` needs a full copy, so the shard stayed down. Now a copy gets no alarm while its node is of the last open epoch and no history has been chosen since. A recovery that then goes on records what it leaves out. `TestAShardThatHasWaitedForItsDestroyedNodesServesFromThemAfterTheUpgrade` failed first. Nodes that return only after that recovery still need their `discard`.
