# The life of a named ID

An ID can go in three ways: its time ends, an operator forgets it, or its partition is taken back. Only [the second left a mark](named-ids.md#marks-after-all). Now each does, and `mark.go` in the store has all the rules.

## How long the mark of an ended ID stays

A call may run until its own beginning plus its time to be kept. So the mark must outlast the end by that time, which the row does not have.

| Option | Verdict |
|---|---|
| An hour, and then the shard's earliest call takes over, as after an erasure | IDs end all the time. Every call of the shard would be too old after an hour, such as an order that is first delivered after an outage |
| The row has the time to be kept | It changes the verdict, which exports, archives and release 0.6.0 read |
| **A commit that is kept for over an hour leaves the mark at once. Others leave it at their end** | Chosen |

That mark holds from the very end, and not from a minute later as an erasure's does. The call that had the outcome is behind it under any clocks. A separate repeat, from a machine whose clock is past the end, counts as a new call.

## Beginning again

A mark alone did not stop the doubled payment. It answered with a time to begin at, and a delayed repeat with no attempt in doubt would take that. So only a call that began after the ID had gone gets such a time. Once an erasure's mark has ended the shard cannot tell, so the clients refuse the offer if their call is half an hour old.

## Requests without a time

| Option | Verdict |
|---|---|
| `keep_id_ms` needs `began_at_ms` | Every such write of a released program would fail at level 2 |
| Turn them away for an hour | It only moves the edge |
| **The mark stays for good** | Chosen. Only a program that uses a name again must change |

An erased ID cannot have that cure. Three things cannot all hold: nothing of the name stays, an undated call with a new name runs, and an undated retry never does. Once no trace is left, the shard has the same state and gets the same bytes in the last two cases. Release 0.6.0 promises the first two, so the third still fails after an hour. `TestAnUndatedRetryNeverOutlivesItsID/forgotten` shows it.

## The simulation

The cluster's simulator takes a name for its request, so it cannot use one twice. `TestNoAttemptOutlivesItsID` runs one real store instead, with three names, late attempts, erasures, restarts and copies. It has no change of head and no wrong clock.
