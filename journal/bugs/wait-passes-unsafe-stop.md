# `catena wait` succeeded, and the next stop closed every shard

Area: commands and monitoring. State: fixed.

**Found by** two model testers.

| How it showed | Cause |
|---|---|
| Of four nodes in three racks, one rack's only node was dead. The stop of the second rack's only node closed all shards | The wait knew nothing of racks |
| One of three nodes could not reach the members. The stop of another closed all shards | Its chains counted as whole, but a new chain cannot keep such a node |
| Among 50 nodes, one became slow after the wait began. The next stop left one full copy | After 30 s it was enough that each shard had been whole once |

**Fix.** The wait had its own idea of what a stop does. Now the planner tries the stop of each member of each chain, with the rules by which it makes chains, and the status has the result. The rule of 30 s is gone, so only `--no-whole` goes on beside a slow node.

A cluster with one copy of each shard, or with no more nodes than `--min-copies`, can never spare a node. A wait that never ended would help nobody there, so it returns with a warning.

**Rejected.** Running the repairer itself for the trial, since that starts checks of links and sets timers.

**Cost.** Among hundreds of noisy machines a plain wait may time out again. A leader of 0.8.0 reports no risk, and a node of 0.8.0 drops it from a status that it passes on.

**Tests.** `TestTheLastNodeOfTheSecondRackCannotBeSpared` and `TestNoNodeCanBeSparedBesideOneThatTheServiceCannotReach` compare each forecast with the stop itself. `TestWhatAWaitPutsUpWith` and `TestAWaitEndsAmongSlowNodesOnlyWhenAllShardsAreWhole` test the command.
