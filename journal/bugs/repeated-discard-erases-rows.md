# A repeated `discard` erased a shard's kept rows

Area: recovery. State: fixed.

**Found by** a model tester, as a lead from reading. A test of the planner then showed it.

**How it showed.** A shard kept the rows of a range that it had given up, and its head had an alarm of its own. The status named another member for the rows. `catena discard` ended the head's alarm, and the status then named the head for the rows. The same command, given again, had all replicas erase them. No release has this.

**Cause.** One command had two meanings, and the state of the moment chose between them. The end of a mere warning let the head erase too, and a head without an open database reports the ranges but not the rows.

**Fix.** Only `discard NODE --shard N --rows` erases such rows, and it does nothing else. The status has a field and a line of their own for them. The planner no longer passes the end of a warning on to the head.

**Tests.** `TestTheDiscardOfANodesAlarmNeverErasesAShardsRows` and `TestTheEndOfAWarningErasesNoRows`.
