# Running out of disk space

## The problem

Three nodes on `tmpfs` mounts of 500 MiB, 16 shards, 64 writers of 1 MiB values. Release 0.2.0 took 436 MiB, and then its nodes exited with `no space left on device`. A restart failed at the first write, that of `identity`. All figures here are single runs of that setup, on a busy shared machine.

## One account

Each node works one number out, its room, and everything else follows that. The options for the parts:

| Question | Chosen | Not chosen |
|---|---|---|
| How a head learns of a member's room | A three-byte message from the member, sent only while room is short, which lapses unless repeated | The membership service: too slow, and absent without a quorum. A field in the chain's marks: exact, but on every commit's path, and an idle chain sends none |
| What an operation does without space | It takes a piece of the reserve. Then a table fails and is tried again, and anything else waits | One ballast file: a program that keeps writing takes all of it the moment that it is freed. Exiting: the restart needs space too |
| What a write that waits looks like | A stalled disk, which the planner already handles | A state of its own |
| What the client does with the refusal | It ends the call | Retrying until the deadline, as for overload: the lane backs off, and holds up the deletes that would help |
| Which writes grow | Any with a put, add, move or counter, judged by its operations | Comparing sizes: an overwrite needs a read of the old value, and frees nothing until a merge |
| A full member, with a spare | Replaced at once, only if the chain can then take writes | Always a planned move: writes would be refused for as long as the copy takes. Always at once: in a full cluster that gives up a copy for nothing |

A move by choice must leave its target short of `low`, while a node sheds shards only once it is `full`. The gap between the two is what keeps moves from undoing each other.

## What failed

**Counting unflushed data was not enough.** The first refusal came at 208 MiB of a final 388 or more, and the state went back and forth for 17 s. Flushes were paced at 24 MiB/s, so a burst sat in spills and was owed to the databases as well. Keeping unflushed changes to an eighth of the free space, by the mechanism that keeps them within memory, moved the first refusal to 333 of 391 MiB. With values of 4 MB it came at the final 373, and with one shard at 203 of 215.

**Deletes filled the disk.** I had guessed that the slack would cover them, and 790,000 deletes of 200-byte values did pass. With 4.6 million values of 30 bytes, 1,000 deleters used up the slack, the merges' room and the reserve in 6 s. No merge could run after that, so the node stayed exhausted for good. I had lifted the limit on unflushed changes on a full disk, so that reads would not wait for a flush that cannot be written. Now it is lifted only while a flush is failing. Merges for dead data also start within 2.5 s on a full disk, and single deletes stop before they reach the merges' room. The same run then deleted all keys in 45 s without a refusal.

**A refusal outran the replacement.** A head heard of a full member a few milliseconds before the membership service had replaced it, and ended the calls of that moment with `DISK_FULL`, although a spare had room. The scenario `disks` met that now and then. A member now asks its heads for a pause of 2 s first, in which calls wait as they do in a failover. The member keeps that time, so a new head of a chain that has long been full does not pause again. The price is that deletes wait too, once for each time that a disk becomes full.

**A start that waits could not be stopped,** since a node took no signal until it had started.

## Members of the membership service

Members had no reserve at first, and exited at the first write that found no space. The deployment guide puts each on a node's host, so whatever filled the nodes' disks also took away their failovers.

A member now opens the same account as a node, with no databases in its books, and writes through the same file system. None of its writes counts as a table's, so each may take the whole reserve and then waits. Sharing the node's reserve was not an option, since a member may have no node beside it. A smaller reserve would save little: a start and a compaction each write a second copy of a log of up to 8 MiB.

By hand, with a node and a member on each of three `tmpfs` mounts of 200 MiB, all filled to the last byte: two failovers and a restart of everything took one or two of each member's 32 pieces. A failover of 16 shards added 12 kB to the log.

The reserve adds 32 MiB to each member of a test cluster. A member was listening 29 and 32 ms after its start with it, and 33 and 44 ms without.

Two things were missing from the first version, which only swapped the file system:

- A member that waited for space still answered questions, so status called it `up`. It now says that it waits whenever its account is exhausted and a write is under way.
- Raft keeps its answers in memory until the write returns. At 25 heartbeats a second, a wait of days would have used up the memory. A waiting member now drops pre-votes, and heartbeats that bring no new term. This came from reading the code, and the growth was not measured.

## No inodes

The reserve served every operation that makes a file but two: reusing a file, and taking a lock. Pebble makes a lock file in each checkpoint that it opens, so `verify` or `export` stopped a node whose disk had no inode left.

Covering those was not enough. A checkpoint takes about six inodes and the reserve has 32, and a backup captures all shards before it reads any. In a test, 16 captures used the reserve up and waited for good, with the flushes queued behind them. A checkpoint now fails instead, and only its caller is told. Treating its files as tables would have been simpler, but flushes take the tables' half of the reserve first, and backups of a full disk would then always fail.

## Known limits

- With another program taking every freed byte between restarts, each restart cost about 2 MiB of the reserve, and the 14th found too little to catch up.
- A shard's largest merge is taken to be at most 2 GiB. That is an estimate from Pebble's level sizes, and was not measured.
- Only `tmpfs`, and a simulated size on top of the test machine's file system, were filled.

## One rule for room

The planner had its own arithmetic for room, and each difference from the node's was a loop: a shard went to a node that the planner thought could take it, the node called itself full, the shard left, and the room came back. Two such loops had been mended one by one. Now `cluster.Disk` has the rule. A node applies it to the copies that it has, and the planner to those that it would have.

Until then the simulator only drew a disk's room for a moment. It now ends some runs with shards and disks of uneven sizes, in which a node's copies may be up to 60% larger than the planner can foresee. It adds, drains and destroys nodes, and requires that the map stands still and that whatever is left undone is explained and cannot be done. The planner as it was failed 7 of 5,000 seeds, all by never resting.

I had expected the shared rule to end the loops. With it, with moves that are called off, and with a first memory of wrong estimates, 16 of 15,000 seeds still failed, under a check of explanations that was new too:

| Cause | Change |
|---|---|
| A copy that had just been made was in no report yet, and counted as nothing | The planner keeps each shard's last known size |
| A copy was larger than its source, and filled the node only once it was complete | A forecast is remembered for each node and shard. After two misses the node needs more room than it had then, or 10 minutes |
| A drain stopped for good, with room everywhere. A balance had run in the same step as a change to the shard, and nothing asked for another | Every change asks for one. This had nothing to do with disks |
| That memory kept a roomy node out, after another program had filled it twice | It explains no miss by more than twice the shard and the slack |
| Found later, by seed 54081: that bound let a node in, and the room that its new copy took put it below the bound. It was dropped, had its room back, and was let in again, 350 epochs in a minute | Misses count only against a node that is not a home of the shard |
| From reading that bound: a copy that is wrong by more would be tried for ever | The bound doubles with each further miss |

A back-off in time would have covered every cause of a miss, but never comes to rest. Letting a copy finish whatever it does to the disk rests at once, on a node whose chains all refuse writes. Neither was built.

Reading the code gave two more. A drain took the best rack first and then found no room there, although another rack had some. A small node that could take nothing barred the other nodes of its rack from that balance.

On real processes, with two shards of 40 MiB and a new node with a disk of 88 MiB, single runs:

| Build | Epochs in 30 s after the node came | In 20 s of a drain |
|---|---|---|
| The last release | 236 | 210 |
| With the two earlier fixes | 0, unexplained | 0, unexplained |
| Now | 0, and status says why | 0, and status says why |

## A refused copy kept its turn

Seeds 531153 and 975535, two of a million, ended with a drain that stood still unexplained. The only node with room for the drained shard had refused a larger one, and stayed that chain's joiner since no other node could take it. The throttle counted that as a copy under way, so the node's turn never came. Repairs use the same throttle, and would have waited too.

Naming the refused copy in status would have satisfied the check, and left the operator to add space that the move does not need. Now a refused copy counts for neither its node nor its sources. The price is that copies that resume together, when space is added, can exceed the throttle.

Reading the drain's explanation against its conditions gave two more silent waits, which it now names: a turn behind a real copy, and a successor that has not joined a chain that is otherwise whole.

## Waiting for a spare that does not exist

The pause of 2 s came each time that a disk became full, and a disk at its limit does that again and again. The leader now says in its pings whether any of a low node's chains could replace it, and pings at once when a disk's state changes. Without that hope, or without a leader, the node asks for no pause.

Letting deletes pass the held writes would have needed a second queue at the head, and would still have held a caller that sends both. The node cannot judge by the map, since a spare that is up may be full too.

Three nodes with disks of 160 MiB, a writer of 256 KiB values that deletes two old ones after each refusal, and a second caller that only deletes, for 60 s, single runs:

| Build | Time in deletes that took over 200 ms | Longest delete |
|---|---|---|
| The last release | 14 s | 2.7 s |
| Before this change | 30 s | 2.3 s |
| Now | none | 58 ms |

## The collector of a disk that fills

With a tenth of 80 saves dead and no flush to come, the space returns within 10 s of the disk's filling. With the collector's look at the disk taken out, it had not returned after two minutes. The last release passes that test too, about 15 s later, so the test guards today's mechanism and does not show the old fault.

## Holders

A node names what takes its disk's space by walking its folder when a status asks, and counts each file once, the databases first. So a backup is charged only with the files that nothing else needs. Books kept as files come and go would cost nothing to read, but hard links make a file change its holder with no event to note.
