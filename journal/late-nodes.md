# A late node is not a failed one

**Superseded in part.** Its cases gave way to [one rule for every forced recovery](forced-recoveries.md).

## The problem

A shard with no full member went on after 30 s once two members had reported with their disks. A folder
that was copied while its node ran lists the right run, so two such copies outvoted the one node that had
the newest write. That is f failures, and the write was lost. The third node's copy was then overwritten.

The simulator could not see it, since it allowed two rolled-back disks only when the grace was endless.
I removed that exception and added a fault that does just this. With the old rule, 69 of 10,000 seeds then
failed. Three real nodes read `old` too.

## What replaced the rule

The shard waits. One dark rack after a power cut then stops nearly every shard, so there is
`recover --without`. The hard part is the node that comes back afterwards.

| Option | Why not |
|---|---|
| Rely on the replica's own alarm | It fires only for entries that are known to be committed. After a restart that is just what the database absorbed, and the newest writes are in the log |
| Store the commit point, to tell acknowledged writes from others | It would have to be synced before each answer, which is a second sync on the commit path |
| Have the replica compare its log with a table in the configuration | Tables of up to 128 epochs would go to every client, for every shard of a dark rack. The node would also be admitted first and thrown out after |
| Compare with the end position alone | An opening entry of an epoch that never opened orders above writes that it leaves out |
| **The service keeps the table, and asks the node for its holdings as a seal does** | Chosen. The report and the alarm existed already |

So any left-out entry raises the alarm, acknowledged or not. After a power cut under load most such alarms
are for writes that were in flight. Emptying a rack's folders to end them would cost every other copy on it,
so `discard` erases only the kept copies.

## What the simulator found in my first version

- **A discarded copy passed for a disk** (seed 1016). A member of the last open epoch discarded its copy
  before a new epoch had opened. Its folder still listed its run, so the next seal took its empty report
  for the end of history. The order now also strikes that run from the record.
- **A dead end** (2 of 30,000 seeds). The assembler waited for `--min-copies` nodes, the only other node
  had an alarm, and `discard` refused a sealed shard. It is now allowed once the copy is assembled.
- **Another dead end** (1 of 120,000). A node had an alarm about an assembly that never opened, the assembler
  was then destroyed, and the alarm kept the only good copy from assembling. A new seal now lifts such alarms.

One more came from reading: an alarm ends when the folder no longer lists its run, and damage to the log
causes that while the entries stay. A node therefore stays late under its alarm, and is checked again.

## What a million seeds found

Five seeds failed over left-out writes. None lost one.

| Seed | Cause | Change |
|---|---|---|
| 821716, 768081 | The planner took a node that had registered, and not yet reported, for one whose copy was gone. It forgot the order to discard. The node's report then raised the alarm again, for a copy that it had erased meanwhile | A missing report counts only after the session's first heartbeat. The server hands over a registration and its reports under one lock, which hid this |
| 257420 | The check was wrong. It told a lost disk by the count of runs, and no process started between two losses, so it expected an empty disk to keep a write | The loss of a disk itself ends the duty |
| 556984, 911143 | The check was wrong. A node that the operator had given up came back and answered the seal. Its disk was then swapped for an old copy with a write that had been discarded. The recovery had not done without it, and could not know of the swap | Such a node is passed over while the service still reckons with the run that answered. Every other node that was given up is checked as before |

For the first I considered ending a discard only on a report of the erasure. A new leader would never hear that report.

The exemption at first counted an answer once it was sent. With a planted fault that marks no node as late, it then missed seed 1459, whose answer had gone to an earlier leader. It now counts only answers that reached the latest leader. Three planted faults (admit a late node unchecked, mark none as late, switch off `wouldLose`) fail 354, 338 and 62 of 4,000 seeds, as many as under the old checks.

Later checks found that each kind of operator's word had holes of its own: see [forced recoveries](forced-recoveries.md).
