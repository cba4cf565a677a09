# One rule for every forced recovery

## The problem

Outside checks found three ways in which a forced recovery erased the only copy of acknowledged writes, and showed that versions
repeat after one. `lateNodes` had a case for each kind of word and each kind of node, and the holes lay between the cases.
The simulator saw none, since it gave an order only when no write was at risk.

## Copies

Now one mark, `ForcedAt`, stands for all four words and lasts until an epoch opens. Under it every node that was asked is late,
unless its report shows that the history has all its writes. The same rule closed two holes that nobody had reported: the log of a damaged
member, and a node that stays away through two recoveries, of which only the second loses its writes.

It has a price. More copies wait for `discard`, such as a failed head's after a truthful `destroyed`. And a cluster in which
every node has writes to keep needs an empty node before it goes on. Before, it erased some.

## Folders

The rule was about nodes, and three seeds showed a node that answered from one folder and came back on another. I first took that for a gap in the check.
But a machine that boots on the wrong volume does just this, and a scripted case then erased the only copy of an acknowledged write.

| Option | Why not, or why |
|---|---|
| Make a node late when it registers without its last run | An event. Any command that saves the node's record would have to carry it |
| Check only the nodes that were asked | Misses a snapshot of a former member, and a blank that had a copy |
| Ask every node at every start | A round trip in each restart, for good |
| **Keep the last forced history and the runs that passed. Check any other copy, unless its memo shows that it has been a member since** | Chosen. It costs a table of 16 epochs in the record of each shard that was ever forced |

Without it, 29 of 4,000 seeds fail.

At first a verdict covered every folder that listed the run which passed. But one run can have the lost writes, discard them and pass, and a snapshot from before the discard lists it too.
So a verdict now holds only for that very run, and a copy from before the recovery is checked at each start. The record keeps the last write of each copy that passed,
since its 16 epochs may not reach back to it, and a restart would then raise a false alarm.

The exemption for a memo had the same hole, and one seed in a million found it (891311). A node starts on such a snapshot, and is told of a chain that still
names its last run. Its memo now lists it as a member since the recovery, and the next start on that folder is not checked. A memo says what a node has heard,
not what its copy has done. So a registration now carries the newest epoch of the copy's own table, which is the proof that the check itself accepts.

## Versions

| Option | Why not |
|---|---|
| A random jump, as after a restore | A second recovery from the same old folders may land below the first |
| A floor that the service keeps | The service knows no versions, and a restored shard's start anywhere below 2^58 |
| A floor from the clock | No safety rule depends on a clock |
| A fixed jump in the opening entry | Two recoveries from one copy would issue the same versions |
| **The service counts eras, and the store jumps 2^48 for each that it has missed** | Chosen |

A rebuilt service has forgotten the count, so each generation starts 64 eras above the last. Three cases rest on a random
40 bits, and are only apart, not in order: more than 64 forced recoveries in one generation, two rebuilds that take
the same generation, and the loss of a whole restore.

The jump travels in the first entry that records a request. An entry of its own would have marked an empty shard as used, and so refused its restore.

I took that for complete, and the simulator refuted it in 5 of 6,000 seeds. A head fails with entries that never commit. Its successor issues
the same versions for other writes. All newer disks are lost, and `accept-loss` goes on from the old head's log. Those
entries now commit with the versions that they already had, before any jump.

| Option | Why not |
|---|---|
| Salvage only what a database has absorbed | Gives up acknowledged writes that a log still has, which is the usual case |
| Have the service remember where each epoch began, and cut there | A table in every shard's record, and a rebuild forgets it |
| **Each new head skips 2^24 versions for each epoch since the last write** | Chosen. It is the same entry as for an era, so it costs no round trip |

## What the simulator finds

Two runs in five now end with up to three power cuts that ruin disks, and an operator who forces each recovery. The one history
follows each forced assembly, also back into a history that was lost before. Seeds 0 to 59,999 pass, with some 11,000 recoveries that lose acknowledged writes.

| Code | Of 4,000 seeds |
|---|---|
| The old planner, with the check of versions off | 52 erase or drop a lost write |
| The old planner, and versions that never jump | 400 fail, 382 of them by a repeated version |

It also found faults in my first version. Two were old ones, and both need a table that has been trimmed:

- A late copy whose last entry was its table's first opening passed as having no writes, whatever its database held.
- A salvage that ended below the table's start ordered an assembly that no node could carry out, for ever.
- I had capped a jump at a 32nd of the numbers left. A shard that fell back 17 generations then went on below the lost versions.

One failure (seed 233726) was the simulator's. Its operator gave one command in a tick, even one that changed nothing, and a burst of faults had queued 3,000.
The discard's turn came after the deadline. Such commands now take no time. The deadline and the checks are the same.
