# An import tells every shard what no row can

## The problem

Three doubled writes had one cause: a fact had to reach a shard that none of the imported rows goes to.

- A whole export's loss went [under made-up names](a-loss-in-a-whole-export.md), and no such name leads to an isolated partition.
- A partition without keys had no line, so its expired IDs ran again in a longer window.
- A guest that came back after its home's check was never read by it, and a trace does not name its home.

## The choice

One step, `Inherit`, goes to the heads. It is never logged: a head raises the loss, the check's time and the window's edge with the records that it has. So no replica learns a new record, and it works at level 2. The search for names is gone.

**A late guest.** The command asks the shards when their last checks ended. If a trace is older than that, each shard that has had a check or a move goes by that time, as after a gap. It asks before it stores anything, and again after the IDs, since a check may end in between. Moves, backups and archives carry the check's time, so a cluster that is restored from them does the same.

| Option | Why not |
|---|---|
| Every import of a guest makes every shard unsure | A plain resolve would never cancel again, in clusters that had no loss |
| Check again | The import has no parts to read |
| Compare the runs of an ID in both clusters | An earlier attempt did. Model testers broke it three times, and imports took 3 to 15 times as long |
| Always ask all shards | No partition could be imported while any shard is down. A cluster without a loss now skips those |

**Expired IDs.** The edge is the one bound on all expiring IDs of a shard, and every move and backup carries it. But raising it would end the replays of the target's own older IDs. So if the target's window reaches behind the source's edge, the command first reads the target's expiring IDs. If one is that old, it refuses, and says from when it would succeed. With equal windows it reads nothing. A marker for the whole shard would have needed no refusal, but is a new state for moves, backups and archives to carry.

## A wrong guess

A whole export first carried the check's time as a complete check, and one partition's export or copy carried nothing. A model tester [paid twice in three ways](bugs/check-is-trusted-elsewhere.md). The guess was that a guest always comes after its home, and apart from it.

| Option | Why not |
|---|---|
| Keep the check complete if the target is new, and let each partition carry it | Files may be joined, so the guests in one need not be those that the check has read. It also adds a line and a race |
| **An import, or a copy from another cluster, takes each check for one with a gap** | Chosen. It deletes a kind of line, a rule for level 2, and the exception for the import's own guests |

The price is that such a shard never again answers an undated resolve of a name with "cancelled". A whole restore needs a new cluster, so it keeps the check complete.

## A fourth bound

The same tester found that the earliest call was missing from the step. A partition that had been cleared, and whose IDs were erased over an hour before, had no line, so [a late retry ran again](bugs/whole-export-lacks-earliest-call.md). Now every bound of a shard that an export has is also among the lines for all partitions. Nearly every cluster has an earliest call, so a whole import now needs all shards, and heads of this release.

A script tried whole imports against the real 0.7.0. With one or two heads of that release, the command refused and stored no key. With new heads at level 2, the import succeeded and stopped the lost update.

The command of 0.7.0 announces no guest, and a guest's head does not know of other shards' losses. That stays [a known issue](../docs/decide/known-issues.md#doubled-writes).

## What no program can mend

Until a guest has come back, its home's cluster has nothing of the commit. A rerun in that time cannot be told from a new call.

Behind a gap, the same holds for an undated update, a new delivery and a fast clock, if the call has other guests. The guest that was paid keeps only a hash of the ID. To find it, every such call would have to ask every partition, for good.
