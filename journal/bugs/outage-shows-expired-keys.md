# The first reads after an outage showed expired keys

Area: reads and expiry. State: fixed.

**Found by** a model tester, in three runs of six, before any release had deadlines.

A member sent a read to the head only if a key was due by the shard's time. After an outage that time is as old as the outage, until the head's first sweep.

A member now goes by its own clock too. It only passes the read on, so a wrong clock hides nothing. A head that has just started and may have due keys waits up to 2 s for the members' time. `TestAKeyThatFellDueInAnOutageIsGoneAtTheFirstRead` shows it.
