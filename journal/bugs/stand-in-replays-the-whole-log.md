# A promoted stand-in replayed its shard's whole log

Area: failover and repair. State: fixed with a limit.

**Found by** [the trial `racks` of `lasting-cuts`](../failure-runs.md) at 258,000 trades/s, whose chains were not whole in time. One joiner needed 251 s.

**Cause.** A joiner took a snapshot only if no log reached back far enough. The log's cap had bounded such a replay, until [logs grew for a quick return](../quick-return.md). That is by reading: 0.5.0 was not run at this rate.

**Fix.** A joiner that lacks the first entry of over 16,384 treats the logs as lacking. If no source gives it a snapshot, it replays them after all. Assemblers are unchanged. The number was not tuned: it is about half a minute of a shard in that run.

**Left.** A member that returns with a copy replays all that it missed, even where a snapshot would be quicker. So does a joiner whose shard has few but very large entries.

**Tests.** `TestAJoinerWithNoCopyReplaysOnlyAShortHistory` and `TestALongHistoryIsReplayedIfNoSnapshotCanBeHad` fail without the fix. Simulated histories are short, so 1,000 seeds also ran with the number at 2. All passed, with 10.3 snapshots a seed instead of 8.2.

On real processes the trial then passed at 20,000 trades/s, in one run on six crowded cores. All eight promoted stand-ins took snapshots, of 2 to 3 s each.

At 15c4380d it passed at 178,000 trades/s, in one run on eight cores. The chains were whole 72 s after the cut, of which 60 are the grace period. An earlier build had needed 168 s at 145,000. The rate follows the measured peak, so 258,000 was not tried again.

**The fix had a wait with no bound,** which a second model tester found. Each epoch forgot that a snapshot had been tried, and a try takes 10 s or more. With both sources' databases stalled and the joiner paused for one second in seven, it had not caught up after 100 s. Without the threshold that took 0.5 s. The replica now counts its tries across epochs, one for each source. `TestNewEpochsDoNotKeepAJoinerAskingForSnapshots` fails without that.
