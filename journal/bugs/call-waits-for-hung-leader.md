# An operator's call failed because the leader had just hung

Area: commands and monitoring. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** With the leader stopped by SIGSTOP, `drain` through a healthy node took 20 s and failed in three runs of four, although another member led after 2.5 s.

**Cause.** The node passed the call to the old leader with the same time-out of 20 s that the command had for the node. A member did the same.

**Fix.** While a call is out, its sender asks the process for a sign of life twice a second, and moves on after 3 s without one. Commands, nodes and members share that code. A shorter time-out for relays was rejected, since a call may rightly wait 8 s for an election.

**Test.** `TestCallLeavesAHungProcessAndWaitsForABusyOne`, which failed before the fix.
