# After a forced recovery, a home learns what its guests applied

## The problem

A forced recovery can lose a commit's ID while its guests keep their parts. Release 0.7.0 [logged the time of the loss](ids-after-a-loss.md), and each path compared a call's beginning with it. Model testers showed that this guess fails both ways:

- A new delivery, an undated call and one from a clock 50 s fast each paid a second guest, and a resolve said `CANCELLED` for a commit whose guest was paid. After `recover --without`, or through an export, the very same call paid twice.
- A name that no call had used was `TOO_OLD`, and a plain resolve barred an ended name for good.

The time was no row either, so standbys and copies lacked it.

## Options

| Option | Result |
|---|---|
| More rules by the clock | No time tells a new delivery of a lost name from a new name. |
| Ask all shards at each call that finds no ID | Every named call would depend on every shard, for good. |
| The operator's command copies the traces | A trial did, and proved the idea. But `destroyed` can act after its command has ended, and a command can be killed. |
| **A state of the shard, and a job in the head's node** | Chosen. |

The shard is *unchecked* from its first entry after the recovery. The job reads the other shards' parts since the last surviving time, reads each guest's trace, has the home adopt it, and ends the state with a record. Traces are rows, so nothing else needs to carry them. `runsFrom`, `cancelsFrom`, `cancel` and the writing of the loss into stamps and exports are gone.

The price is that updates, resolves and commits over several partitions wait in a recovered shard while any other shard is down. And each such call with a name reads one more row when its ID is new. A trade in one partition reads none. Neither was timed.

## What turned out differently

- **"Caught up" does not wait for holds while the feed is off.** It compares a hold's version with the feed's end, which is then the last applied part. A lost home's last Commit may be on its way to just such a hold. So the job's polls name their homes, and a guest serves them nothing while it holds a part from before the recovery.
- **The first trace ends an empty shard's chance of a refill.** So the job adopts nothing there until a call or a cut has needed the shard while it was not frozen. One of 2,500 seeds of the simulator met that wait, which its operator now ends by a backup.
- **The last surviving time is gone after one entry.** An operator's record, such as a freeze that is made again, can come before any call. So the loss is the first record of whichever entry first has a time.
- **A refill reads all parts that are kept.** A backup has only the latest time of all its shards, which may be past that of this one.
- **Level 2 has no record for the end.** Waiting for `catena upgrade` would stop those calls in every shard that ever had a loss. The adoption needs only level 2, so each head checks for itself and remembers that in memory. `Carried.Lost` stays for that: replicas of 0.7.0 apply it, and it makes the target of a move check too.
- **A missing trace is ambiguous.** The part is from level 1, or its ID has ended. A trace without an end would bar a daily reward for good. No trace ends within an hour, so only a younger part gets one.

## What stays

Parts that a guest has lost or dropped cannot be learnt of, and the node logs that gap. A standby or a restore from between the recovery and the check lacks the traces, and has no parts to read. In both cases the guests' own traces still stop a repeat with the same guests.

## Checks

The simulator runs the job's calls through its heads and faults. Once a check has ended, a call that a guest had applied must get no other outcome. A call may wait only after a loss, and is too old for a trace only if a commit under its ID was decided. The excuses for calls from before a loss are gone.
