# The life of a named ID

**Superseded in part.** The rules are now in [one function](one-fence.md), and a mark is called a remnant.

An ID can go in three ways: its time ends, an operator forgets it, or its partition is taken back. Only [the second left a mark](named-ids.md#marks-after-all). Now each does, and `mark.go` in the store has all the rules.

## How long the mark of an ended ID stays

A call may run until its own beginning plus its time to be kept. So the mark must outlast the end by that time, which the row does not have.

| Option | Verdict |
|---|---|
| An hour, and then the shard's earliest call takes over, as after an erasure | IDs end all the time. Every call of the shard would be too old after an hour, such as an order that is first delivered after an outage |
| A commit that is kept for over an hour leaves the mark at once. Others leave it at their end | Built first. A merge took such a mark without its ID, and a row from level 1 looked like one that needs only an hour |
| **The verdict has a stamp** | Chosen. See [stamps](#stamps) |

A mark has two times: when the ID went, and from when a call passes. The second is later if a call from a clock that is ahead has had the outcome, as its own or as a replay. At first there was one time, and such a replay's next attempt applied. A call that the shard never saw, and that says it began after the end, is a new call: no state or byte tells it from one.

## Beginning again

A mark alone did not stop the doubled payment. It answered with a time to begin at, and a delayed repeat with no attempt in doubt would take that. So only a call that began after the ID had gone gets such a time. Once an erasure's mark has ended the shard cannot tell, so the clients refuse the offer if their call is half an hour old.

## Requests without a time

| Option | Verdict |
|---|---|
| `keep_id_ms` needs `began_at_ms` | Every such write of a released program would fail at level 2 |
| Turn them away for an hour | It only moves the edge |
| **The mark stays for good** | Chosen. Only a program that uses a name again must change |

For an erased ID that cure has a price. Three things cannot all hold: nothing of the name stays, an undated call with a new name runs, and an undated retry never does. Once no trace is left, the shard has the same state and gets the same bytes in the last two cases. Release 0.6.0 gave up the third. Now the first gives way, and only for IDs that need it: the hash stays, under its partition's name, unless the commit is known to have been dated.

## Stamps

From level 2 a named ID's verdict says when it was made, for how long it is kept, whether its call was dated, and when the name's previous use went. Two rules follow:

- A mark ends only if the stamp shows that every attempt tells its age. With no stamp it stays.
- A call gets an outcome only if it could have run when that was recorded.

Looking at the mark before each replay would have needed no new format. But a restore or an import puts a row back beside its own mark, and its retries must get it. The stamp lies in the list of guests, behind an empty name, so the tools of release 0.6.0 still read such rows.

A call whose stated beginning is past the end of its ID can get the next use's outcome. It has the same bytes as a repeat of that use.

## A partition's restore and the first outcome

The guarantee that the first outcome is final names the restore as an exception. It cannot be won back. After the restore, the commit's effects are gone, and a repeat can get one of three answers:

| Answer | What it breaks |
|---|---|
| The first outcome, "applied" | "Success means applied": the payment is acknowledged, and the player never gets it |
| It runs again | The outcome is a new one |
| Too old to tell | The repeat does not get the first outcome |

Only refusing every restore that undoes a commit keeps both promises. Release 0.6.0 did not keep them either: it ran undone named IDs again, as its own guarantee "Remembered" said, and [answered "applied"](bugs/undone-id-answers-applied.md) for undone expiring ones. So the exception can only be narrowed to the commits that a restore undoes or brings back.

## The simulation

[The cluster's simulator](simulator-mixes.md) uses names again through faults and moves. `TestNoAttemptOutlivesItsID` runs one real store, with three names, late attempts, clients' clocks that are ahead, erasures, restarts, backups and exports. It has no change of head.
