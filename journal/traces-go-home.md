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

## A check must know its gaps

The first version took a shard's parts for all that its guests had applied. A model tester, and about one seed in 400 of the simulator, showed otherwise. Parts stay in the source when a guest moves, and an import has none. So after a reshard and a loss, the very same update paid a second guest, which the clock of 0.7.0 had stopped.

| Option | Result |
|---|---|
| Read the guests' traces in place of parts | A trace has only a hash of its home and name. |
| Move the parts with the rows | Does nothing for imports, copies, or parts that were dropped. |
| The lost shard notices that a range has left it | Misses a range that came and went, and a source that was lost earlier. Only `half-applied` goes by this, since a plain move must not fail it. |
| **Each shard notes when rows last came** | Chosen. A missing part is older than some arrival, so no gap is missed. |

Behind a gap the shard is *unsure*, and the rule of 0.7.0 applies beside the traces. The price is a needless gap where the source still has the parts. A shard that loses everything in a cluster that has ever moved a range always has one. Level 2 cannot note arrivals, so it is always unsure, and therefore need not wait for guests that run 0.7.0.

## A mark must not claim too much

A mark's `From` tells a guest that the home knows what became of all earlier calls. A thaw, a refill and an import ended an old use at the present time, and so lifted the trace of a later, lost one. `Gone` still moves to the present, but `From` stays at the deadline. A copy fences each ID as an erasure does, so it brings only the mark of a use that a trace shows to be over. And a refusal that a loss has brought back now yields to a trace.

That was not all. A model tester found three more ways in which a mark lifts the trace of a use that its home never knew.

| Way | State |
|---|---|
| A resolve or a refusal with a shorter keep ends | Fixed at level 3. An outcome that changed nothing has left no trace, so its end does not raise `From`. |
| A copy brings a home that lacks the trace, behind a gap or from another backup than the guest's | Open, with a test. The copy's fence is an erasure's, and covers every call so far. |
| A thaw at level 2 | Open, with a test. Release 0.7.0 reads only `From`, so that must move with the end. |

By the code, a commit of that name with other guests or none, and a call that begins after its own ID's end, raise `From` in the same way. Neither was run.

**The kind remains because `From` is a time.** It speaks for every use that began earlier, and a home with older rows cannot know them all. A simpler design, not yet tried, gives a home no way to speak of a use that it does not have:

- Lift by identity. A mark keeps the beginning of the last use that was applied with guests, as the trace has it, and a Prepare carries that. A guest lifts only the trace with that very beginning. Fences then only turn calls away, so thaws, copies and resolves can move them freely. `endOvertaken` and the two meanings of `From` go.
- The open point is a guest that an earlier use paid and the last did not. With a keep, its trace ends by itself a minute after its ID, so only a quick reuse waits. For a name that is kept for good, the erasure must delete the traces in the guests that its row lists.
- Simpler still, lift nothing: a trace ends by its own deadline, or by that erasure. The Prepare then needs no fence. The price is that a name cannot pay the same guest again for up to a minute after its end, unless the Commit brings the guest the ID's exact end. Try this one first.

## An archive must tell of a loss

A recovery that loses no archived write leaves no gap in the archive. A standby or a restore then had the guests' parts, and neither the traces nor the rule by the clock. A test that was expected to fail showed a resolve that cancelled a paid commit. The copy of a partition lacked the rule too.

| Option | Result |
|---|---|
| Treat every forced recovery as a gap in the archive | Costs the standby even when nothing was lost. |
| Give the loss a record in the feed | The first guess. But a guest's part is older than that record, so a restore to a time between them would lack it. And the feed routes records by partition, which a loss has none of. |
| Put the time of the last loss into every entry | Sound, but every later restore would go by the clock, even after a whole check. |
| **Each entry has two times: the last loss with a gap, and the last moment of any check** | Chosen. Neither of the last two was timed. |

The archive cannot pass a lost commit's time until it has read the recovered home, which notes the loss in its first entry with a time. So the first entry that reaches a time knows of every loss that matters to it. A check can begin and end between two waves, so the shard keeps its end, as `Gaps.Checked`.

Every step of a replay has the loss, also those that only stage. So a standby has it without its archive, and cannot lose it apart from the records. A copy has it in the step that empties the partition. The price is that the rule is the whole target's, that a standby keeps it once a round has ended before a check's end, and that an archive which is behind tells of a loss early.

## What stays

Behind a gap, a call that is undated, new, or from a fast clock can run with other guests. A cluster below level 3 takes no loss from an archive's changes, or from the copy of a partition. The guests' own traces always stop a repeat with the same guests.

## Checks

The simulator runs the job's calls through its heads and faults. Once a check has ended, a call that a guest had applied must get no other outcome. A call may wait only after a loss, and is too old for a trace only if a commit under its ID was decided. Behind a gap, that holds for the calls that began before the loss, and only those may be turned away for it.
