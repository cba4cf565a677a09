# The archive, restore to a time, and the standby

**Superseded in part.** The shard now [decides each step of a partition's restore](partition-lock.md), and [a promotion closes the old cluster](ceding-and-backlog.md).

## The problem

Back-to-back full backups of 3 TB would lose an hour of purchases with the data centre, or with one bad `clear`, and nothing could go back twenty minutes. The options below were reasoned about, and only the chosen ones built.

## Writing

At the target workload's peak the feed is about 2.4 GB/s, mostly saves, so one process cannot carry it. Each second the command asks every head for one file of its shards' new records, by a signed link, and then creates one numbered entry that lists the files and where the feed goes on.

| Option | Why not |
|---|---|
| A consumer in the command | One process, as before |
| A consumer on each node, with its own cursor in the store | It needs credentials, and a fence for each range at every failover and move |
| **Waves, with one entry each** | Chosen. Nodes keep no state, a failed job is simply asked again, and creating the entry is the only fence. The slowest job holds the wave up, but no later time could be restored without it anyway |

An entry's `through` is the least time that any range has reached. Idle heads log their time each second for this.

Three things can make an archive wrong without any error, and each has a rule:

- **A large value that was replaced and collected before it was archived.** Calling that a gap would have cost a standby hours for a quarter of an hour's absence. It is a *blur* instead: the times from that write until the shard's time at the read cannot be restored, and all later ones can.
- **A forced recovery that loses writes which a full backup's cut has seen, and the archive has not.** The restore would mix two histories. So a backup begins only once the archive has passed its cut, and the feed still has the cut's versions.
- **Two commands on a store that ignores `If-None-Match`.** Each entry has the hash of the one before.

## Replaying

Merging the changes into the backup's rows would load each key once, but needs a sort on disk, and cannot keep a standby. So a restoring shard takes the feed's records. They keep their versions, and take local ones for the order of the tables.

A file of one second has records later than its entry's `through`, since some ranges are ahead. A standby that applied whole files could be past the last time that all ranges reach when the primary dies. So a replay goes in rounds from one `through` to a later one, and reads a file in each round that has some of its records. A shard's place is the round's two times and a count.

A store that dies in a round leaves the shards at different times, and a replay cannot be undone. At first such a standby could never be opened.

| Option | Why not |
|---|---|
| A checkpoint before each round, to go back to | A flush of every shard each second, and a way to take a chain back |
| The heads hold a round in memory until all have it | Lost with one node or the command, in the hour when most is failing |
| The command keeps the round on its disk | All bytes through one process, which may die with the first data centre |
| **Each shard stages its records of the round as rows, and none begins until all have** | Chosen. It needs no new kind of record, and survives what the shard does. Each change is fetched and written twice |

Staged rows are read only by a promotion. That has two phases, which each shard keeps: the first shuts out the command that follows, and the second every new round. The end is then the furthest round that any shard has begun, so several commands agree without a decision.

## One partition

| Option | Why not |
|---|---|
| Stage the rows under another name, and swap | Rows lie by partition, so a swap rewrites them in one entry |
| Undo only the keys that changed | It has to read as much to find their old values, and needs memory for each key |
| A set of closed partitions in the shard's meta | Backups, the archive, a replay and moves would each need to learn of it |
| **A hold on the whole partition that never votes** | Chosen. All of those carry holds already, and a shard without holds pays nothing |

Under that lock the partition is cleared and written anew by ordinary records, each of which names the lock's last ticket. So consumers of the feed stay right, and versions rise. The command reads everything first, and closes the partition only for the writing.

A named ID of a commit over several partitions is kept, although it is undone here: running it again would apply it twice elsewhere. An undone expiring ID is kept too, and so replays as applied.

A copy with `--as` may replace a closed partition. That is the way out for one whose archive has a gap or is gone.

## Timings

`scripts/backups.sh /dev/shm store archive` with `REALMS=60 DURATION=5s`, two runs on the machine of [the backups' timings](backups-in-pieces.md#timings).

| | Run 1 | Run 2 |
|---|---|---|
| Peak trades a second, with no feed | 878,000 | 918,000 |
| With the feed on and archived | 546,000 (62%) | 581,000 (63%) |
| Age of the latest restorable time at that peak: median, most | 2.4 s, 3.7 s | 2.2 s, 3.7 s |
| The same at 30,000 trades a second in Kestrel's shape | 1.8 s, 3.3 s | 1.8 s, 3.1 s |
| Restore of all that, 1.9 GiB in the store | 7.2 s | 7.6 s |

The age meets the aim of 5 s. **The peak misses the aim of 85%.**

### A second attempt

In a profile at 30,000 trades a second the archive's job took 10% of a node's CPU: two thirds for Zstandard, and most of the rest to decode, encode and hash. So pages now pass through whole, sections have XXH3 for SHA-256, and a block is compressed only while a core is free. The three were timed only together, at commit 5148a1bb, with no old build beside them.

| Peak trades a second | No feed | Archived | Share | Most age |
|---|---|---|---|---|
| Plain trades | 673,000, 906,000, 817,000 | 470,000, 507,000, 422,000 | 70, 56, 52% | 3.0 s |
| Kestrel's shape | 222,000, 244,000, 196,000 | 145,000, 152,000, 165,000 | 65, 62, 84% | 6.2 s |

**That shows no gain, so the guess that the job was the cause was wrong.** A profile at the peak, of three nodes of one core, has the job at 6%, making the feed's records at 8%, writing them at 6%, and another 6% more in the rest of the flushes. All but the first is paid by every replica, and none has a hot spot. To reach 85%, the feed would probably have to keep the log's own bytes in the log's own files.

In all these runs the archived half came second, on a cluster that already had the first half's IDs and saves. The script now starts a new one. The job also napped before each block on a crowded node, which may explain the age, and no longer does. The third attempt has both changes.

### A third attempt

On fresh clusters and a calm host, in one run of 6 s each with `REALMS=60`, at 6ae51c89:

| Peak trades a second | No feed | Archived | Share | Age: median, most |
|---|---|---|---|---|
| Plain trades | 949,000 | 705,000 | 74% | 1.2 s, 2.9 s |
| Kestrel's shape | 318,000 | 205,000, and 30,000 calls failed | 64% | 1.5 s, 3.7 s |

So the age meets its aim at the peak too, and **the rate still misses.** Every audit passed.

Then blocks that [compress badly](backups-in-pieces.md#less-cpu-and-fewer-cores-at-once) were left as they are. In a profile at 160,000 trades a second, Zstandard was gone. The job took 10% of a node's CPU, of which the store's MD5 was 6, and making and writing the feed's records took another 6%. The rates with and without that change did not differ beyond the noise of a host that stole 17%.

The job's tenth comes in one burst each second, on a core that a pinned loop needs. So I let it yield its core after each 64 KiB. These are steps of 3 s in turn, on one cluster with 300 realms in memory, with 6% of the CPU stolen:

| Trades' p99 in ms, at | No feed | Archived | Archived, and yielding |
|---|---|---|---|
| 110,000 a second | 10.4, 9.7 | 22, 18 | 16, 11 |
| CPU there, µs a trade | 74, 76 | 92, 89 | 95, 92 |
| 130,000 a second | 18 | 26, 35 | 34, 29 |
| The peak's rate, with some failed calls when archived | 248,000 | 152,000 | 192,000 |

That looks like a gain, and **I did not keep it.** In another run, three steps near the peak took the age to 4.1 s with it, against 2.9 without. A longer overload might pass 5 s, and lost trades weigh more than a p99. It needs a deadline by the records' age, and a long run.

Dropping the MD5 was not tried: over plain HTTP nothing else tells of a damaged upload before the restore.

I took waits of a second at the archived peak for a stall. On three cores the peak with no feed had them too, so they are probably just the queue of a closed loop.

### One realm

A realm of 3 GB went back in **83 s**, against an aim of 120. That is one run of `REALMS=400 RATE=30000 DURATION=40s scripts/backups.sh /mnt/disk store partition` at 6ae51c89, on a calm host. It undid 1.3 million transactions: the volume of 20 minutes at 1,000 a second, made in 40 s. The full backup was fresh, and the realm alone in its cluster. An older backup adds the reading of the shard's archive since then, which was not measured. Two earlier runs were cut off by their time limits.

A realm of 750 MB went back in 22 s, about 15 of them closed, on four cores of a crowded machine with a folder as the target.

For a realm of 375 MB the command itself took 6.3 s of user CPU in 12.7 s. With its buffers used again, and the next step made ready while the last commits, it took 2.6 s in 9.6 s. Those are single runs on three crowded cores. The steps still go one at a time.
