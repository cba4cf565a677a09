# What a refill, an import and a copy must bring

Model testers showed four faults of one kind: data came into a cluster without all that belongs to it.

| How it showed | What was missing |
|---|---|
| After `export` and `import`, a retry with an expiring ID left 200 gold for 100 | Anything of the expiring IDs |
| A retry that came before a copy's keys stayed refused, beside its effect | A rule for two outcomes of one ID |
| A standby that was older than its archive's `--keep` could not refill a shard | Any backup but its first |
| A refill after a reshard opened the shard without the ranges that had moved to it | Any range but the founding one |

## Exports carry stand-ins

A copy under a partition's own name already left a stand-in for each expiring ID. An export now writes the same rows, and one in each partition for all IDs before the shard's edge.

| Option | Verdict |
|---|---|
| A new kind of line with the ID | Rejected. Programs that read exports tell keys from IDs by the documented fields |
| Stand-ins as they were | Rejected. Their name is a hash of the partition and the ID, so `import --partition` would make them useless |
| Stand-ins that have their ID in the value | Chosen. It costs 16 bytes a row, and the importer can name it anew at every hop |

The scan's request names the partition in a new field. A head that does not know the field sends everything, and the command filters too. So no mixture of releases can omit IDs in silence, and nothing has to detect a release.

The price is a line for each ID of the last window, and a read of all the shard's expiring IDs for the export of one partition. Neither was timed. Two exports of one state also no longer match as text, since each replica orders those IDs by its own flushes. My first guess was that sorting would do. A standby's edge differs from its source's too, which failed one test.

A model tester found that a partition without keys gets no row, so an ID that had expired in the source runs in a target with a longer window. The source has nothing of that partition's name. The only cures are about all partitions: raising the edge of every shard in the target, which would end the target's own IDs early, or refusing the import until the windows' difference has passed. Neither was built, and the known issues name the case. That is a judgement: the refusal would be safe, at the price of barring the usual way to a longer window.

## An applied outcome replaces a refusal

An ID must agree with the keys beside it, and the keys come from the source. The restore of a partition had that rule, and copies and imports now share it. The command names each such ID, since a client may have acted on the refusal.

Two simpler rules were wrong on reading:

- *Any applied outcome replaces any refusal.* An old export would then answer for a later use of the name. The stamps tell the two apart.
- *Any stand-in counts over a refusal.* A cluster that imports its own export would turn each true refusal into `TOO_OLD`. So a stand-in says whether the source applied the commit.

A guest that is imported without its home turns the commit away, and that is right: it has the money. Only the message was wrong, since it blamed a recovery.

## A refill says in its name what it loads

A shard resumes by counts, which mean something only for one backup and one routing. A refill that changes either must not meet counts of another.

| Option | Verdict |
|---|---|
| Keep the backup's number in the replay point | The [undone attempt](bugs/pruned-standby-cannot-refill.md) did. It takes a second step, and says nothing of ranges or of plain backups |
| Route by the latest tables, and keep nothing | A trial did. By reading, a second loss between two runs changes the routing, and the shard then skips rows that it never had |
| A new record with the plan | It needs a new level, and a fate in every copy of the state |
| Add the backup's number and a digest of the ranges to the restore's name | Chosen. The first step stores it, and a shard already ignores steps of any other name |

A shard that has replayed any change takes no row of any backup. That one predicate keeps a later backup from rolling a sound standby back.

The shard then claims the moved ranges, as for `open-lost-ranges`. The order goes out before the opening, so that a command which is killed leaves no range closed, and again afterwards for a new head.

I expected to delete the code that leaves ranges out. It stays for a shard that has gone back to before a move without being emptied, since such a shard takes no rows.

## Three leads

- **`restore` without `--at` exited with 0 before a gap.** It printed a note, and a script would have opened the game without writes that the archive knew of. It now refuses, and names the time to ask for.
- **`--as` with the partition's own name split commits without asking.** From the cluster's own archive it brought back what the partition had since given away, while the plain restore refuses that. It now needs `--split-commits`. Reading the later commits first would not do: this copy is the way out when the archive has a gap, or when there is only a backup.
- **`reopen --empty` is no bug.** Without the flag it refuses. With it, it deletes the partition's keys as `catena clear` does, which is what was asked. It brings nothing back, so nothing exists twice, and `half-applied` names the commits. `TestHalfAppliedNamesWhatTheEndOfATornRestoreHasSplit` shows that.

## What a restore to a time promises

A commit gets its time before its entry commits. So with one slow disk, a read saw the later of two overlapping commits alone, and a restore to a time between them had the earlier alone. A cure would make every read wait for the writes under way. The read ended after the time, in a future that the restore discards, and a power cut leaves the same state. So the manual now promises exactly that.
