# A restore to a time was not always a state that the cluster had

Area: backups and archives. State: fixed.

At a load of 250, `TestAnArchiveGivesAWholeStateAtAnyTimeThroughFailures` restored a receipt without the trade that its client had committed just before, on another shard.

An entry's time could lie before its call was sent, for three reasons:

- It was the members' last ping, cut to milliseconds and late by its trip. With pings that took 30 ms, a commit had a time 31 ms before its call.
- The clock was read when the replica's step began, and calls that came later joined the entry.
- A head that had not heard the members yet used its last entry's time.

The first was reproduced, and the others were read. [Times in order](../times-in-order.md) has the fix. `TestACommitsTimeLiesBetweenItsCallAndItsAnswer` fails without it.
