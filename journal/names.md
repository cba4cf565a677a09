# Who holds a name

## The problem

A run whose folder listed the holder's run took the node's name at once, and the holder could never return. The reasoning was that the folder's lock proves the old run ended. A copy of the folder has a lock of its own. A model tester started three clones beside three live nodes, and read 100 for 700 in 6 of 10 runs.

## Options for nodes

Only the last was built. The others fell to a case on paper.

| Rule | What is wrong with it |
|---|---|
| Wait until the holder is down | A new leader has heard nobody, so a restart of everything waits a second longer. A paused holder is down too |
| Trust a closed stream | A live node hangs up on a paused leader, and a new leader has no stream |
| Trust the same address | A cloned machine has its original's `--advertise` |
| The new run asks at the old address | Clones of 0.5.0 would not ask |
| A folder at a new address vouches for nothing | A power cut that changes all addresses would need `accept-loss` |
| **The leader knocks at the holder's address, and the planner weighs that with what it hears** | A round trip at each restart, or 250 ms if the old machine is off |

The knock opens a link between nodes, since 0.5.0 already answers that by run: with a stream, or with 410. A paused process shows as a connection that is taken and never answered. A proxy looks the same until it has found its target dead, so that verdict takes 15 s. `catena destroyed` overrules it. An empty folder vouches for nothing, so it needs no knock, and can still replace a hung node.

## When the original returns

A machine that is cut off looks like one that is off, whose disk has been moved. So its clone gets the name. The original's second hello shows that it runs; the first may be a late one of a run that has ended. It then takes the name back, and its copies are judged like those of any folder.

That costs the chains the clone's disk. So a clone stays while it has a shard's last full copy, and the status names the run that waits. To leave all clones in place was the other choice, but a shard that had opened on old copies would then go on with no alarm.

On real processes, with three clones of one chain:

| The originals | Reads |
|---|---|
| Run, also through a restart of all members, with clones that advertise their addresses, or on release 0.5.0 | Right |
| Are paused for 20 s, and all members restart | None during the pause, then right |
| One is cut off, with one clone | Right, and it gets its name back |
| All are cut off, and the copies are of an earlier run | None, then right |
| All are cut off, and the copies are of this run | At first old values. When the originals returned, the shard stopped under alarms. With the clones stopped, `accept-loss` brought the right value back |

## A whole chain of clones

I first called the last row three disks rolled back, with no evidence in reach. That was wrong. The leader had been in contact with the originals for all the time since the copy, and had never asked how far they had come.

| Option | Verdict |
|---|---|
| Each heartbeat has the position of the node's log | One number, but it would stop idle shards of that node too |
| Each heartbeat has every shard's commit point | Twenty times a second, to be decoded by the leader |
| The record follows the commit point | It would outlast a power cut of the members too, but each change goes through Raft to every node of the shard |
| **A head reports its commit point once a second, and the leader records it when it loses that head** | Chosen. A recovery already refuses to end below a recorded commit point |

The report travels with the next heartbeat, and starts no decision. An idle shard sends none. On real processes the clones now get the names, the shard waits and says why, and it opens by itself once the originals' folders are back.

No fix exists for what is left: clones that lack only writes of which no running process in reach has heard. Take these two runs.

1. The machines lose power at the moment of the copy, and start again. No write is lost, so the shard must come back by itself.
2. The machines are copied and cut off at that moment, and go on taking writes from their side. A chain must do that, since to it the service has merely lost its quorum.

The service and the clones read the same bytes and get the same messages in both, since the clone of a virtual machine has its original's address, IDs and inodes. So they serve in both, or in neither. Only a lease could stop the second chain, and it would stop every healthy chain when the service is down. A report with every write would not help, since those writes come after the cut. A leader that ends before it has recorded the point leaves the same two runs.

## Cost

Milliseconds from the start of killed processes until `/readyz`, six times each, with the builds in turn. The machine's load average was about 30, so only a difference of a time-out would show.

| Restart | 0.5.0 | With the knock |
|---|---|---|
| A node | 58 to 83 | 57 to 89 |
| A node, at a new address | 48 to 99 | 58 to 72 |
| A member | 33 to 609 | 33 to 659 |
| Everything | 124 to 556 | 124 to 446 |
| Everything, with two new addresses | 124 to 510 | 134 to 239 |

## Members

A seat belongs to an address, so a clone at another address was never a member. One that advertises its original's address ran Raft in the same seat. A member now has the others, and itself, call that address and pass the answer on. It waits at its start, or stops when it has no leader, if they reach another process that has had one. Asking only itself would not do where each machine resolves its own name to itself.

## The simulator

A fault freezes a node, runs a clone on an earlier image, and wakes the original. It is the first in which a run returns after its successor. Its first failures were the model's: it counted the original's disk as lost, and kept a session that had missed maps. After that 15,000 seeds passed. The simulator does not knock, so it runs the rules for a holder that is out of reach.
