# Two scarred logs stop a shard within f

**Open.**

**Found by** the model tester of the membership fixes.

**How it showed.** On real processes, with three nodes: the tail is paused, so ten writes reach only the head and the middle. All is killed, and the first of those writes is damaged in both logs. The shard recovers from the tail and loses nothing. The other two are kept under alarms, which leaves fewer than `--min-copies` nodes, so writes are refused until `discard`. Release 0.4.0 went on.

**Cause.** A recovery that no running member vouches for keeps every copy that has writes past its end. These lie behind a hole, so the recovery cannot take them in either.

**Why there is no fix.** It was found after the planner was final, and none was built. Lifting the alarm is not safe. The same files result if the tail acknowledged the ten writes, the power failed before anything more was logged, and the tail came back from a snapshot. The two logs are then the only record of nine acknowledged writes, and rejoining would drop them. [The commit point in an entry](bug-hole-hides-commits.md) does not help: it can show that a write was committed, but not that it never was.

A safe fix would set the kept entries aside in a file, and let the node rejoin. That needs a new kind of file, and alarms that are bound to it and not to a copy.

**Test.** `TestTwoScarredLogsWithUncommittedWritesLeaveTheShardTakingWrites`, marked as a known bug.
