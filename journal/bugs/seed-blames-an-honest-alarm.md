# The simulator called the alarm of a folder without memos false

Area: tests. State: not changed.

**Found by** the simulator, as seed 770015574 of 9dbf2c86.

**How it showed.** A node had an alarm which said that its last release had not recorded whether the shard has its writes.

**Cause.** **The check was wrong.** A fault made the folders those of release 0.2.0, and the loss of the service that goes with that was left out. The service then met such a folder from outside the shard's last chain. It cannot tell what that lacks, and its alarm says so.

**Fix.** The check accepts that one alarm in a run whose folders have lost their memos.

**Cost.** None.

**Test.** The seed, at 9dbf2c86 with this change.
