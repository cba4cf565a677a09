# The command that ends a forfeit's warning acts on an alarm

Area: commands and monitoring. State: fixed.

**Found by** a model tester, from reading the code.

**How it showed.** The warning advised `catena discard` for the shard's head. If that node had an alarm for the shard, the command gave up the kept writes, and the warning stayed.

**Cause.** The advice named the head without looking at its alarms.

**Fix.** It names a member that has none, if there is one. That costs nothing.

**Test.** `TestTheAdviceForAForfeitNamesANodeWithoutAnAlarm`.
