# Two scarred logs stopped a shard within f

Area: recovery. State: fixed.

**Found by** the model tester of the membership fixes.

**How it showed.** On real processes, with three nodes: the tail is paused, so ten writes reach only the head and the middle. All is killed, and the first of those writes is damaged in both logs. The shard recovered from the tail and lost nothing. The other two were kept under alarms, which left fewer than `--min-copies` nodes, so writes were refused until `discard`. Release 0.4.0 went on. With two replicas one scar was enough.

**Cause.** A recovery that no running member vouches for keeps every copy that has writes past its end. These lie behind a hole, so the recovery cannot take them in either.

**No evidence tells the two cases apart.** The same files result if the tail acknowledged the ten writes, the power failed before anything more was logged, and the tail came back from a snapshot. The two logs are then the only record of nine acknowledged writes.

| Option | Why not |
|---|---|
| Trust a sound member whose log ends before the hole | A snapshot from the same run looks just as sound |
| Go by [the commit point in an entry](hole-hides-commits.md) | It can show that a write was committed, but not that it never was |
| Count the failures, and lift the alarm if f are visible | That is right within f. Beyond f it erases acknowledged writes with no alarm |
| Sync the commit point before each answer | A second sync for every write, in the log that is damaged |

**Fix.** Do what is right in both. When a chain has a full copy and too few nodes, the service orders each such node to copy the entries behind its hole to a file. Once that is synced the node rejoins, and its alarm stays, now for the file. A copy that could still be a recovery's source, with no hole or with the writes in its database, is kept whole as before. So is any copy whose chain can do without it, and one whose file cannot be written.

**Cost.** An optional field each in a configuration, a report and a shard's record, and the folder `set-aside/`. A rebuild of the service [forgot the alarm](rebuild-forgets-set-aside.md), though not the file.

**Test.** `TestTwoScarredLogsWithUncommittedWritesLeaveTheShardTakingWrites`, `TestWritesBehindAHoleAreSetAsideIfTheChainNeedsTheirNode` and `TestACopyWithAHoleIsKeptAsItIsUntilTheChainNeedsItsNode` fail without the order. A last phase in some of the simulator's runs scars logs in this way, among the usual faults.

**A second bug.** Its model tester found that a file which cannot be written was tried only once in an epoch. With a plain file in the place of the folder, the shard was still down 25 s after that was removed, until the node was restarted.
The failure now reaches the replica after 2 s, and it tries again. `TestWritesThatCouldNotBeSetAsideAreTriedAgain` checks that, and the simulator fails a fifth of these writes during its faults.
