# Backups in pieces, by the nodes

## The problem

A backup passed through one process into one folder: 361 MB/s, so 2.3 hours for 3 TB however many machines there were. Only the heads kept the cut, and only while their connections lasted. One graceful restart of a head threw away every finished shard, and the third ended the backup. `catena backup s3://bucket/x` had made a folder named `s3:`.

The options below were reasoned about, and only the chosen ones built.

## Who keeps the cut

| Option | Why not |
|---|---|
| The head, on its disk | A head that is lost for good still costs the cut, and in two hours among 120 machines that happens |
| A new cut for only the unfinished shards | The finished ones would be of another instant, which makes gold. With the feed they could be brought forward, but a backup must work with the feed off |
| **Every replica, at one entry** | Chosen. Three flushes instead of one, and old files stay on three disks |

The checkpoint lies beside the shards' folders, so a move or a snapshot does not take it. It is not replicated state: a node may lack it, and drops it after an hour without a reminder, or a minute if its disk is low. A command lets a shard's copies go only once the target says that the shard is done. Otherwise its own crash, just after, would lose the cut.

Replicas agree on the order of keys and named IDs, but each orders its expiring IDs by its own flushes. So a cursor among those names its copy, and another copy goes back to the first of them.

## Who has the credentials

| Option | Why not |
|---|---|
| Each node, from its own settings | 120 places to rotate a key in, and any node could read or delete every backup |
| The command sends its keys along | The same power, and in the clear without TLS |
| **The command signs a URL for each piece** | Chosen. A node needs no settings and only plain HTTP. Errors drop the URL and the store's own words, which can repeat it |

The library is minio-go: one module with few dependencies, and no chain of credential sources unless it is given one. The endpoint has no default either, so nothing is contacted that the user has not named.

## What a piece is

One object for each shard, uploaded in parts, would have kept format 2. But a store allows 10,000 parts, some want them all of one size, and unfinished uploads are invisible and cost money. So each piece is an object. Its name has a random part, because a node that was given up on may still finish its upload, with other bytes than the replica that took over.

The node keeps no state between two pieces. The command's state is one file in the target, which it saves each second, or less often once that is large. That file is also its hold on the target.

## Restore

The shards' counts of loaded rows were already enough to resume. The same loader now runs on the node that leads the shard which takes most of a piece, and sends the rest on. A source shard whose counts add up is not read again. Within an unfinished one the pieces are read again and skipped, since only reading says how many of a piece's rows belong to which shard.

A shard of the backup is loaded in order, by one node at a time. So a restore uses no more nodes for reading than the backup has shards.

## Timings

`scripts/backups.sh /mnt/disk store backup` with `REALMS=250 DURATION=6s`, three runs on 32 AMD EPYC cores: three nodes of 4 cores on one disk, and SeaweedFS in memory on 8 others. The backup has 1.7 GiB, and 30,000 trades a second run in Kestrel's shape. No old build ran beside it, and no probe of the disk.

| Run | Backups beside the load | Trades' p99, calm and beside them | Restore |
|---|---|---|---|
| 1 | 9.1 and 8.1 s | 9.5 and 10.1 ms | 7.5 s |
| 2 | 8.3 and 6.8 s | 5.6 and 6.2 ms | 6.5 s |
| 3 | 7.6 and 7.8 s | 26 and 227 ms | 7.0 s |

That is 67 to 90 MB/s for each node in a backup, and 81 to 94 in a restore, which also writes three copies. **Both miss the aim of 100.** These times include the cut's flush and a restore's first reading, which weigh much at this size; how much was not measured. In run 3 the machine waited most for its host, and the calm p99 was already high, but whether the backup caused the 227 ms is not known.

The first backup into a new SeaweedFS took 9 to 13 s whatever its size. That was the store making its volumes, and the script now gets it over with first.

A least pace of 128 MiB/s in the place of 100 was tried (5148a1bb) and taken back. In three runs on a noisy host the backups gave 71 to 101 MB/s a node, but the trades' p99 rose from 6.8 to 10.8, 25 to 61 and 5.0 to 21 ms. The restores, whose code had not changed, gave 97, 95 and 73 MB/s. In a profile, half of a backup's CPU is Zstandard and a tenth the store's MD5.

## Less CPU, and fewer cores at once

Zstandard took a third of a node's CPU in a backup to a folder, and saved 2% of Kestrel's bytes. And the pace bounds only the mean: five pieces could compress on all four cores at once. Two changes followed.

- **A** skips ever more blocks while compression saves under an eighth. The skip doubles from nothing, so one poor block among good ones costs no space. The feed's blocks now use the same rule.
- **B** fills pieces on at most half of a node's cores. On a slow device that also means fewer reads at once, which was not measured.

Each line is one backup of 2.8 GiB (400 realms) from one disk, beside 30,000 trades a second. A throwaway switched the variants on a running cluster.

| Host | Variant | MB/s a node | Trades' p99, ms |
|---|---|---|---|
| 4% stolen; calm p99 12.4 | Neither | 94 | 12.4 |
| | **A and B, which were kept** | 101 | 10.5 |
| | Those, a pace of 128 MiB/s, and a yield after each 64 KiB | 106 | 11.1 |
| 12% stolen; calm p99 17, 12.3 | A | 80 | 25 |
| | A, and that pace | 83, 82 | 35, 45 |
| | A, B and that pace | 94 | 15 |

So B seems to be what protects the trades. These are single runs, and the aim of 100 is met only just. In its middle a backup runs at its pace, about 105 MB/s a node. The first second and the last few shards are slower, and weigh less in a larger one. The pace stayed, since moves of ranges share it.

A restore of that backup took 7.0, 6.6 and 7.3 s with the nodes' files in memory, which is 138 to 153 MB/s a node. On the one disk it took 18.4 s. Three replicas each write the rows to their log and to their tables, so that disk gets six times the backup. A disk for each node was not measured.
