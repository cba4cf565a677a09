# The life of a named ID

An ID can go in three ways: its time ends, an operator forgets it, or its partition is taken back. Only [the second left a mark](named-ids.md#marks-after-all). Now each does, and `mark.go` in the store has all the rules.

## How long the mark of an ended ID stays

A call may run until its own beginning plus its time to be kept. So the mark must outlast the end by that time, which the row does not have.

| Option | Verdict |
|---|---|
| An hour, and then the shard's earliest call takes over, as after an erasure | IDs end all the time. Every call of the shard would be too old after an hour, such as an order that is first delivered after an outage |
| The row has the time to be kept | It changes the verdict, which exports, archives and release 0.6.0 read |
| **A commit that is kept for over an hour leaves the mark at once. Others leave it at their end** | Chosen |

A mark has two times: when the ID went, and from when a call passes. The second is later if a call from a clock that is ahead has had the outcome, as its own or as a replay. At first there was one time, and such a replay's next attempt applied. A call that the shard never saw, and that says it began after the end, is a new call: no state or byte tells it from one.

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

The cluster's simulator takes a name for its request, so it cannot use one twice. `TestNoAttemptOutlivesItsID` runs one real store instead, with three names, late attempts, clients' clocks that are ahead, erasures, restarts, backups and exports. It has no change of head.
