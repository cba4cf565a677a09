# A restart of the whole service went unrecorded if its first leader died early

Area: recovery. State: fixed.

**Found by** the fixer of [the rollback of all folders](all-folders-rolled-back.md), who left it open.

**How it showed.** With three members in one process: all restart, the first leader commits no change, and another member takes over. A chain that lacked a member then went on in the next epoch and the same era. Had the members been on older folders, a later history could have used that epoch and those versions. That is the state in which [writes were dropped](old-service-reuses-epochs.md). The window is a few milliseconds, and it was not hit on real processes.

**Cause.** A member that had followed any leader took the restart for recorded. A leader did too, as soon as it had proposed the record.

**Fix.** A member goes only by a committed change of a leader that it has known. A leader that has seen none records the restart as its first change, and proposes that until it commits. Any other leader begins with a change that carries only the clock. Without that, a rolling restart of a quiet service looks like a restart of the whole.

At first a member that began with an empty folder never recorded a restart, since a new cluster must start at epoch 1. It could be elected in the same window, beside members on older folders. It is now exempt only while the state has no node, like a new cluster's. My first test for that was the version 0, which no state has, and `TestARollingRestartOfAQuietServiceIsNoRestartOfTheWhole` caught it. Folders with no node are those of a first start in which this member came last, so nothing is left to tell.

**Cost.** One more Raft entry at each change of leader, which registrations wait for.

**Test.** `TestARestartedServiceStepsAsideThoughItsFirstLeaderChangedNothing` failed before, in each of its two forms. `TestARollingRestartOfAQuietServiceIsNoRestartOfTheWhole` fails without the change that carries only the clock.
