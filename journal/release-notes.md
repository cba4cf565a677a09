# What each release changed

[The changelog](../CHANGELOG.md) has a summary of each, and the steps of its upgrade. These are the full lists of changes and formats, as they were written then.

## 0.8.0

Fixes marked (3) need `catena upgrade`, which gives level 3.

### New

- **Every connection without TLS has checksums,** between the servers, the commands and the Go client. `catena_damaged_connections_total` counts those that brought damaged bytes.
- **A [Python client](../docs/build/python.md),** for threads and for asyncio.
- The schema compiles in Java, C#, C++ and Python.
- The Go client has `Connect`, `CountUpTo` and `Txn.AsNewCall`.
- [Erasing a player](../docs/build/erasure.md) lists each place that keeps a deleted value.
- The manual calls what an ended named ID leaves a *remnant*, where it said *mark*.
- `scripts/crowd.py` scores a cluster under 1,498 clients.

### Lost writes

- **`promote` closes the old cluster by an entry in each shard's log** (3), and so does an archiver that finds its archive promoted. A thaw could leave two clusters that took writes, and the standbys of two archives could both be promoted.
- **Each of up to four archives keeps its backlog** (3), also on a `low` disk. If that fills a disk, the refusal names the archive and the command that releases it.
- **After a restart of the whole membership service, no shard goes on from its folders until every chain has been heard.** Older folders could give a range two owners. One dark node or rack still holds up only its own shards. A chain that has lost two members by then waits for one of them, or for `recover --without`.
- `accept-loss` and `recover --without` could turn to another history. They now lapse. A rebuild with `--stopped` could open the older of two histories.
- One flipped bit could change an acknowledged write. Each member now checks the checksum that the head has made (3).
- **Read errors that pass no longer cost data.** A node used to delete a log that it could not read at its start, and a storage pool that was briefly full could close a shard for good. A node now keeps what it cannot read. If a shard waits for that, the node starts again by itself once reads work. If the shard has gone on without it, the writes that were left out are set aside under an alarm.
- A copy that 0.2.0 had left out of a recovery could be erased.

### Doubled writes and wrong answers

- **After any forced recovery, a shard learns which of its lost commits other shards have applied.** An update could pay a second guest, a resolve could cancel a commit whose guest was paid, and a new name could be `TOO_OLD`. Until that check has ended, the shard's updates, resolves, commits over several partitions, backups and moves wait, and the status says for which shard. A check that may have missed a guest also goes by the clock, as 0.7.0 did, and a whole export gives that rule to every shard of its target. So do a standby, a restore and a copy from before such a check has ended (3).
- A thaw, a refill, an import, a resolve or the copy of a partition can no longer let a reused name pay its guest twice, also before `catena upgrade`. Erasing an earlier use of a name no longer lets a later, lost one run again.
- A guest that is imported or copied back after its home's forced recovery now keeps the home from running or cancelling its commits (3).
- The import of a whole export reaches isolated partitions, and partitions without keys. Their expired IDs could run again in a longer `--id-window`.
- Formats: a backup's manifest may have `checked_ms`. A whole export may end with up to three lines that hold for all partitions. `catena status --json` has `forced` for a shard that has had a forced recovery.
- A late repeat that asked for a longer keep could apply again, and one from a fast clock could get the outcome of the name's next use.
- A retry with an expiring ID could apply again after an export and import. In an import or a copy, an applied outcome now replaces a refusal of the same ID.
- A credit could pass an acknowledged one, and leave its key with another version than the last commit had returned.
- **A page or a count that one read cannot finish is an error.** It used to stop at 8 MiB or 32,000 keys and look whole, so the guide's `Rank` was wrong on large boards.
- After a forced recovery, the feed's oldest start could leave out records. It is now `REWOUND`.
- `catena txn --keep-id` could be `TOO_OLD` just after `forget-ids` or a resolve.
- `replace-member` could succeed before the service could survive another failure, and `retire` was audited only afterwards.

### Outages

- A refill brings the ranges that had moved to the lost shard, and a standby that is older than its archive's `--keep` can refill one.
- A shard that was added just as the service was lost closed all shards.
- Thousands of scans over the same partitions slowed each other to a standstill.
- Without privileges, on a system whose default is BBR, connections kept BBR. They now use Reno there.

### Formats

Those of 0.7.0 are read as they are, and a cluster keeps to them until `catena upgrade`.

| Format | Version at level 3 | Change |
|---|---|---|
| [A node's folder](../internal/replication/wal/FORMAT.md); the membership service's state; its log | **6**; **5**; **4** | The level, and the log's record 17 |
| [An entry's payload; a shard's database](../internal/storage/store/FORMAT.md) | 3; 3, as before | Ceding, archives' slots, and the check after a loss |

## 0.7.0

This release only fixes bugs. Those marked (2) need `catena upgrade`, which gives level 2.

### Lost writes

- **A restore, a standby and `--check-only` prove** that they have every value and one chain of entries. The harmed times of an older archive are refused. The archiver reads its files back, notices lost and damaged ones, and heals with a full backup.
- **The feed keeps what an archive still lacks,** beyond `--size` and until a disk is `low` (2).
- `promote` could open a second writable cluster, or one without the last writes. Pruning could delete a backup under a restore, and a backup that was taken over could delete its successor.
- An archive goes on after the clocks were ahead, and after `accept-loss` has emptied a shard. It shows a gap for a refusal while the feed was off (2).
- A service that halts closes the chains that it may have recovered from older folders, and the status names a moved range that such a shard may have served (2).
- A rebuild could choose the older of two histories. The shard now waits for the operator's choice.
- A refill just after `accept-loss` could leave a range empty.
- **The shard decides each step of a partition's restore** (2). `--as` erases no key, a late step does nothing, and `catena reopen` gives a restore up, also on a full disk.
- The feed dropped large values after a move, or too early. `catena feed` changes only the settings that it is given.
- A delayed `discard` or `accept-loss` could act in a later outage. A node now erases a copy only after a full one has answered it.
- One damaged value in a log could pass for a torn end, and drop all later writes of its shard.
- `import --overwrite` deleted a live key whose line had expired.

### Wrong answers

- **No retry or delayed repeat applies again after its named ID has ended,** or a partition's restore has undone it (2). Backups, moves and exports carry that fence. An undone expiring ID is `TOO_OLD`.
- **After a forced recovery has lost its home, a retry pays no guest again,** and after `accept-loss` a resolve reports no cancellation (2). A partition's copy under its own name has the named IDs, and a retry of its expiring ones is `TOO_OLD`, whatever the window.
- A standby whose primary has had many recoveries, and a partition's copy in another cluster (2), repeat none of their source's versions.
- A late `forget-ids` erases no later refusal, and a head that cannot tell the time replays no name that may have ended.
- A partition's copy names the IDs that have another outcome in its target.
- A repeat from a clock that is over a minute ahead gets `CLOCK_AHEAD`, and no replay.
- A reshard fills no shard that isolates a partition, and the refusal of an old head names the level.
- A resolve takes `keep_id_ms` and `began_at_ms`, as `ResolveTxn` does in Go.
- A client's scan could show half of a trade, and TypeScript dropped a floor or a filter of the wrong shape.
- A refill of a lost shard keeps its backup's commits whole (2), and `half-applied` names those that a partition's restore has split.
- **The feed's "caught up" has the proof of a read,** and includes guests' parts. So has each empty batch after it. Pages take the shards in turn and name one that they lack, and no empty transaction is invented. A feed from a time has nothing earlier, and a start over 3 s ahead is invalid. A partition's cursor is refused if the certificate leaves that out.
- A call over several partitions has the outcome that it would have in one. A size limit hides no conflict or refusal (2), and a scan shows no expired key that a read holds.
- A backup or an export is of exactly one instant. Of a `freeze` and a `thaw` at once, one fails, and a refused `thaw` thaws nothing.
- The status shows ranges without an owner, and closed partitions.
- A certificate for `game-a` reached `game-ab`, and one that had ended kept its connections. `forget-ids` and imports of IDs are audited, and a line of the audit is written before its call acts. Deleted keys leave the index of deadlines.
- An operator's call lapses if it is held up for 20 s on its way.
- Times may have a space, lower case or `+0530`, and durations may be `30d` or `1h 30m`. An unset time is refused.

### Outages

- **Racks or links that flap or lose packets are replaced,** whatever their rhythm, and the lead leaves them. A leader that cannot hear a shard's survivor hands over (2).
- **Saves are no longer sent ahead,** which made them fail on disks that keep stalling. A returning node no longer exits if its disk stalls.
- Trades between shards go round dead links, and follow a move without the membership service (2).
- A guest that is down holds up no other call of a Go client or a stream. Many ranges in a guest stop no shard, and slow reads starve no write.
- gRPC and JSON calls go round a dead link (2), and TypeScript leaves a node that keeps turning it away.
- A refill works after `isolate` and reshards, and a dead source blocks no other move.
- Consumers of the feed keep to `--memory`, and so do large reads over several partitions (2).
- Large values that are read in a guest or moved into one jam no slow link. A lost one is sent again after up to 1.5 s, or 5 s behind many others. A busy shard takes part in moves, and the Go feed leaves a dead connection.
- Slow nodes displace no sound stand-in, and a node that lags far behind is replaced even in a strained cluster. A member that keeps dying unseats no leader, and one with an old folder catches up from any. For that, a returning member can be ready 4 s later.
- One client cannot take every place. Small writes pass a large one that waits for a flush.
- Freed space counts at once, a full node frees a damaged copy, and a stand-in that is short of room copies early. Nothing overfills the log in a stall.
- `verify` follows a new head after a shard was added, and `reshard` refuses nothing on a stale report.
- A start of the feed succeeds or ends for a true reason after any series of moves and recoveries.
- A replay asks again for a file that it could not read.
- A new folder is not taken for one of 0.4.0. `upgrade` and `reshard` return only once their change shows.
- A brief load keeps no new node from its share.
- Keys expire on a head that reaches only the leader (2), and on time after a pause.

### Formats

Those of 0.6.0 are read as they are, and a cluster keeps to them until `catena upgrade`.

| Format | Version at level 2 | Change |
|---|---|---|
| [A node's folder](../internal/replication/wal/FORMAT.md); the membership service's state; its log | **5**; **4**; **3** | The level |
| [An entry's payload; a shard's database](../internal/storage/store/FORMAT.md) | 2; 3, as before | Records 25 to 28, the meta's fields 15 to 20, stamps and marks of named IDs, and guests' traces |
| [An archive](../internal/backup/format/FORMAT.md) | **2** | It may have those, and each entry has its level and a copy of `archive.json`. That file is replaced once, so a mirror must copy changed files |
| [A backup](../internal/backup/format/FORMAT.md#the-files); [an archive](../internal/backup/format/FORMAT.md#an-archive) | 3; 1, as before | The earliest call, marks, and records that fence rival commands |
| [An export](../docs/operate/backup.md#export-and-import) | None | Lines of marks, traces and losses. Those of level 2 need that level |

## 0.6.0

### New

- **[Wide clusters](figures-of-0.6.0.md#a-wide-cluster) with TLS take far less CPU,** and gets are quicker than trades. A quiet node with few connections no longer waits for a clock. A busy node that has its cores to itself [pins its loops](../docs/reference/command-line.md#settings) to them.
- Nodes and Go clients [send fewer packets](../internal/node/README.md) while those stand in queues, and a client of a large cluster takes less CPU.
- A node's connections are limited only by its files and memory, and a Go client mostly needs one to each node. A crowd that connects at once leaves the cores to those who are connected.
- **[Shards can be added and emptied while the cluster serves](../docs/operate/maintenance.md#add-shards):** `catena reshard N` and `catena isolate PARTITION`. A shard above `--split-at`, 64 GiB by default, splits by itself. `catena open-lost-ranges` opens the ranges that a forced recovery has left without a shard.
- **[Named IDs can end](../docs/build/api.md#request-ids):** `keep_id_ms`, `catena forget-ids`, and `export --ids` for a realm that is merged. A new one mostly needs no disk read. No retry applies twice because its ID has ended or been forgotten meanwhile.
- A node that returns within the grace period takes only what it missed, since its peers' logs now grow for it. One with no copy takes a snapshot rather than a long log.
- A node keeps its places in a bulk load. `catena wait` no longer waits for [one slow node in 50](../docs/operate/maintenance.md), unless given `--whole`.
- A node with [long queues](../internal/membership/README.md#nodes-that-lag) gives up being a head or a tail, and is spared stand-ins. A returning node catches up from its quicker peer.
- A copy uses the cores and the disk that are spare. `--copy-rate` is now 320 MiB by default, and a busy node gives a copy a quarter of it, not two fifths.
- **A commit, a read or an `Update` can span [16 partitions](../docs/build/api.md#several-partitions),** in one call and under one ID, on every interface. `credit` adds to a counter without making other trades wait. Both need `catena upgrade`. The status and the metrics show keys that stay held, `catena bench` has `--cross` and `--house`, and `examples/escrow` is now one commit.
- `catena half-applied` finds the commits over several partitions that [a loss has split](../docs/operate/recovery.md#commits-that-a-loss-has-split), with or without the change feed.
- **[A change feed](../docs/build/change-feed.md),** after `catena upgrade`. `catena feed --keep 4h` turns it on, and `catena changes`, Go, gRPC, JSON and TypeScript follow it. `catena bench feed` measures its consumers.
- [Placement](../internal/membership/README.md#placement) and the choice of heads follow bytes, calls and the disks' sizes. An uneven cluster starts to move shards a few minutes after its members are upgraded.
- **`catena partitions`** lists [the hottest and the largest](../docs/operate/monitoring.md#busy-and-large-partitions). The status page shows hot partitions and keys, and each shard's size.
- In an [overload](../docs/operate/capacity.md#overload), saves and reads no longer push trades out, and the Go client sheds the surplus before it is sent.
- A weak node is no longer [replaced as slow](../internal/membership/README.md#slow-nodes) during a bulk load, and an overload lets no faulty one back in.
- **Saves are [sent ahead](../internal/storage/background/README.md#bulk-writes) of their commit,** after `catena upgrade`, so trades no longer wait for their syncs. Their pace follows a rise in all calls at once.
- **Background writes [take turns](../internal/storage/background/README.md#the-turnstile) at the disk,** so the log's syncs wait behind less. A busy node keeps up to 1.5 GiB of spare files, and uses more of `--memory` to collect garbage less often.
- A busy node makes far less garbage, above all while calls queue, so its p99 is shorter.
- A busy node keeps collecting dead saves, and takes fewer new ones while it is behind.
- The simulator runs the real store and transactions, and mixes the programs of two levels.
- **A cluster has a level,** which `catena upgrade` raises. The status, its page and the metrics show it, and what an upgrade waits for.
- At level 1 a log entry is a list of [tagged records](../internal/storage/store/FORMAT.md#an-entrys-payload) with a time that never falls, and a database has format 3.
- **[Continuous backup](../docs/operate/backup.md#an-archive).** `catena backup --follow` archives every change, `catena restore --at` fills a new cluster with the state at any time, or with `--partition` takes one realm back in a running one, and `catena restore --follow` keeps a standby until `catena promote`, which also works when the archive is lost. Metrics and alerts give their age.
- **Backups scale.** The target can be [an S3-compatible store](../docs/operate/backup.md#in-an-s3-bucket), which every node writes and reads itself. A backup carries on through restarts, failovers and its own crash. At level 1 it has format 3, which this release's command can restore into a cluster of 0.5.0 unless it has deadlines or holds.
- **Access by partition.** `catena certs issue --partitions game-a/` [limits](../docs/operate/security.md#access-by-partition) a reader or a writer. Servers of 0.5.0 refuse such a certificate.
- **[Keys that expire](../docs/build/api.md#keys-that-expire),** after `catena upgrade`. A Go client of 0.5.0 reads them without their deadlines. `catena get` has `--json`.
- The manual is sorted by reader, and has a guide to [modelling a game](../docs/build/modelling.md).
- **A [TypeScript client](../docs/build/typescript.md)** for Node.js, which replaces `examples/node`.
- A commit can [get](../docs/build/api.md#operations) small values, and [a peek](../docs/build/api.md#request-ids) looks at an ID without cancelling it. [Scans](../docs/build/api.md#scans) can go in reverse, or only count. All four need `catena upgrade`.
- Every operator's call and every `clear_partition` is [logged](../docs/operate/security.md#the-audit) with its certificate's name, at the new level `AUDIT`.
- [Health checks](../docs/operate/monitoring.md#health-checks) need neither a certificate nor TLS, and gRPC has its standard health service. Any other request without a certificate gets HTTP 403 instead of a failed handshake.
- A reply that gzip would not shrink is no longer compressed.
- `deploy/` has a Grafana dashboard, and the release package has the manual, the schema and the source.
- **`catena retire`** makes a frozen cluster turn all callers away for good, and deletes no data. The cut-over uses it, so old machines that boot answer no stale reads.

### Wrong answers and lost writes

- A node or member that still answers [keeps its name](../docs/operate/failures.md#two-processes-with-one-name) from a process on a copy of its folder. Nodes of 0.5.0 are protected too, once the members are upgraded.
- A chain whose members all return on older copies of their folders waits, if the membership leader has heard of later writes.
- A node that release 0.4.0 removed no longer takes its name back from a new one.
- `catena remove` exits with 1 until enough nodes have stored the removal. Repeat it.
- A rebuild from folders of 0.2.0 takes any `--shards` that the keys fit, and no longer suggests a wrong one.
- A client with no cluster ID and one stale address could write to another cluster while its own nodes were silent, or at any time if the address was the first of a DNS name.
- A copy of a `marker` file in a database's folder made the database count as damaged.
- A shard could open without committed writes whose last copy was in a spill of a damaged log.
- `accept-loss` thawed a frozen shard.
- A rebuild ended the alarm for writes that were set aside. It could also serve an old copy although a running node knew of a later chain.
- A copy that a recovery of release 0.2.0 had left out was erased with no alarm.
- A file in `set-aside/` has every entry that the log held behind its hole.
- `catena scan` of over 1,000 keys could show half of a trade.
- A URL, or `-` as a backup's folder, was taken for a local path. Two exports to one name could both succeed.
- A command did nothing and exited with 0 if `COMP_LINE` was set. An applied write exited with 1 if its result could not be printed, and an unfinished `import` with 6.
- `UpdateWithID` on a cancelled ID returned only its function's error.
- **A node deletes only what it has made.** A safety copy in a shard's folder, named by a number, made a start delete both it and the database.
- A restore into a longer `--id-window` runs no ID that was past the old window. One that release 0.4.0 had called too old could run.

### Outages

- A rack's failover is quicker in a large cluster, also if the membership leader dies in it. Clients no longer wait behind their questions to frozen nodes, or throw a newer map away.
- A cut between two racks spreads its stand-ins evenly.
- A link between nodes that was overloaded for a moment no longer stays full of resent entries, which stopped its shards.
- **A rebuild could begin minutes after `--stand-in-grace` had ended,** if the members of the service often took over 40 ms to answer their leader.
- After a rebuild, a sound folder rejoins if it is up to 128 epochs old. It was kept out from about 30.
- A node that fails to set writes aside tries again.
- A loss of power while a damaged copy was being discarded could make its shard ask for `accept-loss`.
- A dead node shows as down even if the joiners of its chain have restarted. `catena destroyed` was refused for good.
- `catena discard` ends the alarm of a clone whose original has its name back.
- One hung node stopped new clients whose seed was a name for all nodes.
- A node that could not dial its own advertised address answered no JSON or gRPC call.
- `bench --dataset` finishes a load that was cut short.
- After `rebuild-membership`, a shard no longer asks for `accept-loss` if another copy shows that an old database is of its history.
- A node refuses to start on files that it may not write, as after a run as root, and a checkpoint that fails no longer ends it.
- Starts that fail no longer fill the disk with log segments, and nodes run on file systems that report 8 EiB or no size.
- A log gives its space back even if the disk has no block left for a new segment.
- A failover no longer stops an `import` of keys that are there already.
- In a backlog that outlasted the time between two flushes, calls on cold data could read the disk again and again without ending.
- **A small node could pass `--memory`** in moves, backups and restores, with gigabytes of data, or with long names of partitions. Its caches now [give way](../docs/operate/capacity.md#memory) to work in progress.
- **Shards could not move off disks that another program kept full.**
- **A node on a crowded machine could pass `--memory` in a flood of the greatest values.** Near its budget, large buffers now wait for a garbage collection.

### Formats

Those of 0.5.0 are read as they are, and a cluster keeps to them until `catena upgrade`.

| Format | Version at level 1 | Change |
|---|---|---|
| [A node's folder](../internal/replication/wal/FORMAT.md) | **4** | The level, entries whose values were sent ahead, and the cuts of unfinished backups |
| [An entry's payload](../internal/storage/store/FORMAT.md#an-entrys-payload) | **2** | Tagged records, with a level and a shard time |
| [A shard's database](../internal/storage/store/FORMAT.md) | **3** | A meta of tagged fields, deadlines, the change feed, holds and decisions, and the ranges that it owns |
| The membership service's state; its log | **3**; **2** | The level |
| [A backup](../internal/backup/format/FORMAT.md#the-files) | **3** | Pieces, deadlines, holds and decisions, and each shard's ranges. Formats 1 and 2 restore |
| [An archive](../internal/backup/format/FORMAT.md#an-archive); a cursor of the feed | **1**; **`c1`** | New |
| [An export](../docs/operate/backup.md#export-and-import) | None | `expires_at_ms`, and with `--ids` the lines of request IDs. An `import` of 0.5.0 refuses both |
| Messages between servers | 3, as before | New ones are sent only at level 1 |
| The Go client's stream; gRPC and JSON | `catena/1`; `catena.v1`, as before | New calls, operations and fields |

## 0.5.0

### Recoveries and operators' commands

- **A recovery uses all its evidence.** It takes in the intact entries of a damaged replica or log, and asks every node that has a copy. It waits for `accept-loss` if the copies lack an epoch that opened or an entry that any node knew to be committed, and no restart, change of leader or rebuild forgets that. Some shards that opened on an old disk now wait, and `recover --without` is not offered where it is known to lose writes.
- **An operator's word lapses.** `recover --without` and `accept-loss` lapse if a later recovery reaches less, and `discard` when the shard loses its full members or the node shows another copy. `accept-loss` is refused for a shard that is being recovered without it. Status shows each word that stands. A `discard` that was pending at the upgrade must be given again.
- **No copy is erased without a look,** also after a recovery that needed no command. An alarm outlasts damage and a start on another volume, so a node whose disk was replaced under an alarm needs `discard`.
- Writes behind a hole in a log are set aside in a file, under their alarm, if the chain has too few nodes without that copy.
- A node that was declared destroyed before release 0.4.0, and returns with its folder, keeps its copies until `discard`. It could drop writes that its chains lack.
- An old folder whose writes the shard has rejoins without a false alarm. Where that cannot be known, status says so, and lists the node under `too_old`.
- Members on old folders are halted by a node that knows any epoch which they have used again. Epochs jump by up to a million after a forced recovery, and epochs and versions jump when a restarted service goes on without a node's folder.
- **A rebuild mixes no two histories.** It asks the operator whenever a shard has two, whatever their generations. Whenever all members of a chain have restarted, its epoch goes on up to a million higher and its versions up to 2^44, so versions pass 2^53 after about a thousand such restarts. After a rebuild, a copy that is more than about 30 epochs old is kept under an alarm.
- A removed node no longer counts towards `rebuild-membership --nodes`, even if it was off at its removal or since an earlier rebuild, and a rebuilt service still refuses its folder. That folder also stays out once a new node has taken its name, unless that happened under an earlier release, which kept no lasting trace of it. `catena remove` takes about half a second longer, since it waits for the nodes to store the removal, and succeeds for a node that is removed already.
- A shard's first chain takes random epochs too if the whole membership service has restarted before it opened.
- After a rebuild, a log with a hole no longer needs `accept-loss` unless its later entries show that the hole was committed. It is kept under an alarm. Each entry now records the commit point, so any recovery waits if they do show that, where it could serve older copies.
- Folders of release 0.2.0 rebuild the service also without a copy of the last shard, if their keys show the number of shards.
- A restore into a frozen cluster leaves it frozen, even if every shard has lost its data.
- A restore starts versions at least 2^57 above the backup's, so above those that the old cluster issued through later forced recoveries and restarts.
- A rebuilt shard no longer waits for good if only damaged copies have its newest opening entry. A forced recovery passes over a node that its peers cannot reach.
- After a forced recovery, an old chain stops once it reaches any node or member with the newer map, even with no quorum.
- `drain` succeeds, and status says "drained", only once no shard needs the node, sealed ones included. Its progress line is now "shards that still need NODE".

### Backup, restore, export and import

- **`restore` opened shards that it had not filled,** if one was emptied or rolled back during or after a restore. It now fills every shard that lacks the backup, and each counts its records before it opens. In a frozen cluster such a shard is frozen again.
- **Two backups into one folder** both succeeded and left neither. The second is refused. A head hands no command of any release a shard in the middle of a restore.
- **`import` refuses a streamed export that broke off,** also at the end of a line or before its first. It refuses invalid UTF-16, no longer drops a key that has a chosen twin, and with `--overwrite` leaves equal keys alone, which costs a read.
- **[The cut-over](../docs/operate/maintenance.md#cut-over-to-a-new-cluster) leaves no stale reads:** the new cluster stays frozen until the old one has stopped.
- Commands outlive the node that `--cluster` names. A backup or a restore failed if that one died. An operator's call leaves a hung process after 3.5 s, where it failed after 20.
- A restore sends only as much at once as its link carries in time. Over a slow one it could fail at every run.
- SIGINT and SIGTERM end a command that waits for its pipe. An export that nobody reads frees all its checkpoints after 10 minutes, and so does a command that is stopped.
- `verify`, `backup` and `export` fail with `no space left on device` once a flush that they need has found no space for 5 s. They waited without end. `verify` waits for a hung head once, and not for each of its shards.
- `thaw` and `freeze` do the healthy shards while others are stalled. `verify` ends if a head or a chain hangs, and waits for a background comparison. A backup leaves a hung head within seconds. Backups and restores count towards `--memory`. A command asks for each block of 256 KiB, which costs a round trip, so that one which pauses holds none of that memory.

### The membership service

- **`--await-restore` counts only at the first start,** as the manual said. Members that restarted with or without it opened the cluster empty, or stopped all failovers.
- **A leader whose own rack flaps declares nobody down.** Its clock stands while it has no quorum, which costs up to 50 small requests a second to each member. With members over 20 ms apart, time-outs and the grace period stretch.
- A member that dies after each start no longer keeps the other two without a leader.
- A leader that few nodes reach hands over. One that waits for its disk no longer counts as the leader, so status and the alerts show the outage. A member that was replaced while it hung stops.
- `replace-member` with its addresses swapped is refused. It succeeded and replaced nobody.
- A snapshot that arrived during a slow write could make every member panic at every start.

### Cuts, stalls and copies

- **Cuts between live nodes.** A chain could go on with only the two nodes that were cut off, and lose its new writes with them. It could also stay down, or stall again and again, for as long as a cut lasted. The service now has links checked before it uses them, goes on with the side that spare nodes can fill up, and falls back on the other copies if the full members are cut off. Status names the links that fail. While any cut stands, a failover takes about 75 ms longer.
- A shard goes on, and status no longer says that it takes writes, when the only nodes that know of a cut have lost the membership service too. A node that was away while all members were replaced finds the new ones.
- **A repair onto a disk that is too small leaves its reserve alone.** A gap comes from the logs only if it fits, and a snapshot claims its exact size. A full joiner with no room for its copy leaves the chain, which then takes writes with one member less.
- A node keeps more than 2 GiB for a merge while a shard has that much waiting for one.
- A stuck replay no longer holds up its node's joiners, and an assembler is no longer passed over while its snapshot arrives.
- A damaged copy gives up its tables when its replacement has no room beside them. The shard stayed a copy short. One that only could not be read does so only if that is enough.
- A joiner leaves a source whose copy only trickles, and a snapshot that has just begun no longer waits 5 min for its source. Where every link is under 0.5 MiB/s, a copy first starts over a few times.
- A node that is held out after cuts no longer delays a chain on its last copy.
- A member that cannot reach the membership service no longer stops its chains' repairs and drains. It is replaced once a change is due. A tail that misses the opening of its epoch is replaced too, also after a change of leader.
- A chain whose only full member has been stalled or stuck for 5 s goes on from its other copies, if they have everything.
- A node that has lost the membership service is replaced when its disk stalls or fills, or it is stuck or slow. A short chain moves across a lasting cut if one node reaches both sides.
- A link that drops only large packets fails its checks, and is left out.
- A stream between two nodes whose packets vanish is replaced within about a second, and not after the kernel's 15 minutes.
- **Disks that stall in turn keep their shards.** After the grace period, a node with only short stalls gives way to none but a node that has not failed for two minutes.
- **A copy survives stalls, new epochs and reset connections,** and goes on from the byte that it had reached.
- A joiner that runs out of space no longer stops its chain. A chain whose only stand-in is draining gets its full copies back.
- A joiner that hangs keeps its source's old files for at most 50 s.
- Snapshots count towards `--memory`. A node of 128 MiB sends about six at once, and the others wait.

### Disks and the store

- **A node whose folder is removed, moved or replaced stops,** and confirms no write into it. So does one that loses the log segment in use. It costs one `stat` for each round of the log. It makes nothing anew in the old place, which kept it from starting again.
- **Only proven damage condemns a copy.** A stand-in that lost `shards/databases-1` was called damaged, which with other faults lost writes. An error in a temporary checkpoint condemned the live database.
- Log segments are no longer written over while another hard link holds them. A dead segment that is missing, an open table that is cut short, and a damaged first line of `identity` no longer end or block a node.
- **Chosen bytes in a value can no longer make another body pass for a replay.** A commit's fingerprint is now a SHA-256, which costs the head about 0.1 µs and 0.8 ms a MiB, and its ID takes 8 more bytes. IDs that are recorded already, in folders and backups, still replay, by their old fingerprint. A range guard no longer rests on a hash that chosen keys could cancel.
- A stalled disk no longer ends a node with much memory. Entries wait once 256 MiB wait for the log, and a node's windows sum to 128 MiB.
- **Every failed sync stops the node,** also for want of space and in a temporary copy.
- A merge that found no space is tried again. A replica whose tables stay full for 15 s counts as stuck, so it is replaced, and status says so.
- **Deletes free space on a disk that another program has filled,** also behind many unflushed changes. A node holds the space for those in `backing/`, which counts as free; on tmpfs it takes memory. The log preallocates its drafts, so with large values it takes more space until the next flush.
- Deletes on such a disk also pass a merge that does not fit, and the backing outlasts a restarted node's wait for its chain. A `reserve/` or `backing/` that is removed is made again.
- A node starts on an ext4 of under 512 MiB that root has filled. Its log has smaller first segments there.
- Dead rows with long keys are found in all parts of a table.
- **A node that falls behind keeps to `--memory`.** It takes large entries only while it has room, so some are sent twice. Open databases count against the tables' budget.
- **A node that returns after a crash or a pause keeps to `--memory`,** also when all return at once. Its replicas take turns to read their logs, and the log keeps no segment on the heap. Open databases take up to half of the tables. A node with more replicas than those can pay for, 52 at 128 MiB, admits fewer large calls at once.
- **A read or a commit with many range guards no longer stops its shard's other partitions,** as it did for 10 s beside a stream of saves. Such a read takes longer while its partition is written.
- **A node with many shards keeps to `--memory` in a flood of the greatest values.** It collects garbage more often then, and its joiners fetch fewer batches at once.
- **A node keeps to `--memory` while many of its chains are stopped.** Each kept one large write or moved value, which took a node of 256 MiB with 96 shards to 398. Most such writes now end as retryable. If stopped chains still come to fill the node, its other large calls wait.
- When the tables are full, shards get room in the order in which they asked. A small write could wait for over 10 s behind other shards' large ones. While chains are slow, a node also admits no more large writes than it has memory for, takes the entries that it has turned away in order, and first flushes the shards that wait. A small write [can still wait for seconds](../docs/decide/known-issues.md) behind a large one of its own shard.
- The reserve works on an ext4 whose share for root has been used, and a delete there frees its space behind a large flush. There it takes 512 KiB and 64 KiB a shard more on a node, and up to 32 MiB more on a member.
- Surveys for dead data take turns as background work, and no longer stall all chains every 15 s.
- Long names of partitions, and long keys, no longer take a node to several times `--memory`. Nodes under about 1 GiB write smaller tables.
- A commit that moves over 16 MiB takes about the memory of one that moves 16, until it is found invalid.
- A call that waits for a long range condition no longer keeps other partitions' large reads waiting, and a stream of long commits cannot pass it for ever. A read that has held its shard up for too long is turned away as retryable.
- **An ID that was answered as too old never runs afterwards.** It could, after a failover to a node whose clock was behind, or after a cut-over to a cluster with a longer window. So no ID grows too old during a freeze.
- **Scans and range guards end:** after a clear, before a large value, beside an import, and many at once on one partition. A small read is no longer invalid for rows that it never reached.
- One commit with many range guards no longer takes a head past `--memory`, and many expiring IDs with one time no longer stall it.

### Clients

- **A repeated `UpdateWithID` no longer says invalid, conflict or retryable for an ID that is applied.** It looks at the ID before it reports a failure, which costs a round trip, and returns `ErrUnknown` if it could not ask.
- JSON that a strict parser refuses, such as `100e`, is invalid, also in `catena txn`. It could be applied without its floor.
- An `Update` that scans after its own deletes of keys or prefixes, and a `ScanAll` of over 1,000 pages, no longer end as "more than 1000 operations".
- A JSON request that never ran is 503 `RETRYABLE` (a resolve 500 `UNKNOWN`), not 504 or 499. An unknown compression is 400.
- Every `Close` returns after the callbacks.
- **Calls that take over 2 s end.** Many scans at once, a commit on a slow disk and a large value on a slow link started again for ever, and a slow first attempt could come back as a replay. Released clients gain too.
- **The credit is gone.** It refused light loads on a chain whose time varied. Calls are refused only when a queue stands in the node and in the client. Cost: in a lasting overload accepted calls wait for about 1.4 s, where they waited 0.25 s.
- A stalled shard no longer holds up others on a gRPC stream, or takes the memory of other shards' single calls and batches. Beyond its share, its calls are refused as retryable after half a second, however short their time-outs. On a stream the same holds for a partition that a long call holds.
- A long scan ends while its client gets large values. A long range condition no longer holds up other partitions' trades and saves. Moves of large values no longer starve other shards.
- An idle node takes gzipped saves and several calls of 4 MiB in gRPC. Large bodies, and large reads in batches and streams, wait for memory.
- A gateway that is short of memory no longer forgets calls.
- A batch's reply keeps to 16 MiB. A call whose answer would not fit is retryable, and such a resolve unknown. A batch that finds no room is retryable.
- **gRPC and JSON calls [give way](../internal/node/README.md#the-ledger)** if others lack the memory that they hold, and their shard has answered none for 2 s or has held up their partition's large writes for that long. They then end before their deadline: as unknown if the shard may have them, and otherwise as retryable. Release 0.4.0 kept them until the deadline. The time on a slow link to the shard does not count, but a shard that itself needs over 2 s for a commit is hit too. Repeat such a call under its ID, or give the node more memory. One shard's calls in progress may have half of the memory for clients' connections. A request waits for memory for 10 s in all.
- A server gets into a full node at its first try, while a crowd keeps connecting. In TLS it offers the protocol `catena/server` for that.
- A paused gRPC client is closed, and no longer stops others' large calls.
- A Go client that is idle during a move to other machines follows the cluster. It keeps one connection open for that, and fetches the map when told of new nodes or when that connection ends.
- **A node counts its callers' connections, streams and half-sent requests towards `--memory`,** also in builds with cgo, and answers HTTP 503 or `unavailable` beyond that. So a small node [admits fewer](../docs/operate/capacity.md#memory): one of 256 MiB takes 570 open gRPC streams where it took about 2,000, 380 if each has its own connection, and about 400 Go clients with three connections in TLS. It also keeps a wider margin under a flood of large values, at the price of more collections. One HTTP/2 request now moves at most 64 KiB in a round trip.
- A slow call no longer makes other calls' deadlines late. A partition that a long range condition holds no longer keeps the Go client from sending other partitions' calls.
- The Go client replaces a silent connection after 2 s, however much it has written to it, and also if the calls on it have ended meanwhile.
- The Node.js stream example leaves a node that is silent or cut off. Programs that copied it need its timer.
- The escrow example refuses a trade whose buyer could not take the item, or whose record would replace a key. The hint after an unknown outcome quotes the ID for a shell.

### Servers and security

- A reader's slow frames no longer stop large writes. While others lack memory, a message must move by 64 KiB a second (in 2 s in gRPC and JSON), and may keep them waiting for 30 s.
- With `--insecure`, a web page whose name is rebound can no longer write or use `/admin/`. Programs may still use any host name. A browser gets `/admin/`, `/debug/` and `/internal/` only with TLS or on localhost; elsewhere use `curl` or `go tool pprof`.
- Every body and response of a server has a time limit, a JSON call ends after 2 min, and every request's headers in HTTP/2 have 10 s.
- **A log that nobody reads** neither blocks nor ends a server. A SIGKILL or a panic can take its last lines.
- `-h` beside a command's arguments exits with 2. As the value of a `put` it stored nothing and exited with 0.
- An alert fires for shards that stay frozen or unrestored.
- `catena up` gets ready after a node was removed, and gives its children 15 s to stop. `catena status` shows nothing from before it was run, and may wait a second for that.

[The journal](earlier-figures.md#what-the-fixes-of-050-cost) has what all this costs in CPU.

### Formats

| Format | Version | Change |
|---|---|---|
| A node's folder | **3** | Longer fingerprints of requests, buckets of expiring IDs, a record for an ID that is too old, and the commit point in each entry's record. Formats 1 and 2 open as they are |
| The membership service's state | **2** | A recovery's evidence, and what each operator's word covers. Format 1 is upgraded as it is read |
| A backup | **2** | The longer fingerprints. Format 1 restores |
| Messages between servers | **3** | Checks of links, resumed copies, and more in a recovery's reports |
| The Go client's stream; gRPC and JSON | `catena/1`; `catena.v1` | Nodes give no credit, and send signs of life |

## 0.4.0

### Wrong answers and lost writes

- **A scan could miss live keys, and a false range guard could hold,** if a merge ended while a flush was entering the database.
- **A forced recovery erased the only copy of some writes.** After `accept-loss`, `recover --without`, `destroyed` or a rebuild, every node that was silent or has writes that were left out [keeps its copy](../docs/operate/recovery.md#after-a-forced-recovery) until `catena discard`. That includes a folder that the recovery never saw, and a snapshot of a disk from before a `discard`.
- **Two rebuilds of the membership service could use the same epochs,** and a third then mixed their histories or erased one. Each now has its own. A shard that went on after both [waits for the operator's choice](../internal/membership/RECOVERY.md#which-shards-come-back).
- **`accept-loss` left out writes that a node still had,** if the newest log began above every database. After a rebuild, `recover --without` took a node that was still running, and a shard with folders from 0.2.0 could ask for `accept-loss` in vain.
- **Versions repeated after a forced recovery.** A version or range guard that saw a lost write is now a conflict.
- **One rack could acknowledge writes alone.** In a cluster of three racks or more, a shard needs members in two, unless `--min-copies` is 1. Otherwise it waits, even if it is in one rack already, and `catena status` says why. Status, the metrics and the alerts show chains that span too few racks. Clusters of one or two racks work as before.
- **Valid calls ended as invalid, or never ended:** commits with many range guards during a prefix delete, scans of values that had shrunk, gets under a deleted prefix, and a large `ScanAll` beside other callers' guards or scans. Once one scan of a read has stopped for want of room, the later ones return empty pages that say where to go on.
- **Nodes stopped** when a database closed while it was getting space back, and on `verify`, `export` or `backup` with no inodes left.
- **A stalled database stopped its shard.** Opening, installing and erasing one no longer block its replica, and a member that does not take a new epoch within a second is replaced.
- **A damaged database could open as sound again,** if it was closed at the instant that the damage was found. And a crash while a copy was being deleted could make a sound stand-in look damaged.
- **Some plans never ended.** The membership service now judges room by the nodes' own rule, and calls off a move whose target lacks room. A drain or a repair could stop for good although there was room, each repeated `accept-loss` began its recovery anew, and a disk at its limit held deletes for a spare node that did not exist.

### Mistakes that are now errors

- **`spend` in JSON, gRPC and the command:** `{"key": "alice/gold", "spend": 100}` and `catena spend`. A negative or missing amount is invalid. With `add` and `floor`, a negative price paid the buyer.
- **Only an applied write or an answered read is a success** in JSON and gRPC. Every other outcome has [an error status](../docs/build/http.md#statuses), and retryable and unknown are 5xx.
- **[Unset values](../docs/build/api.md#limits):** an empty prefix to delete, a commit with no operations or guards, the zero `catena.ID`, and an empty `--cluster-id` or `CATENA_CLUSTER_ID`. `ClearPartition`, `clear_partition` and `catena clear` delete a whole partition.
- **[Settings](../docs/reference/command-line.md#settings) are read as they were meant, or refused.** That covers comments and quotes in variables, spaces in lists, `1,5GiB`, spellings of one rack, and near misses such as `CATENA_SHARD`.
- **Releases do not mix.** Servers whose protocols differ refuse each other, and log both releases. Status shows each node's release.
- **The escrow example** checks a trade before it takes the price. `Recover` refunds trades whose seller cannot be addressed, and goes on past a record that fails.

### Speed

- **A saved game is written once** on each replica, collection aside: the log writes it to a file that the database then takes over. A wave of saves waits, so that trades wait less.
- **Dead tables and log segments are written over** instead of freed, so the log's syncs seldom wait for discards. They wait in `spare/` in the data folder, and count as free space.
- **One scheduler paces all background work** by its debt, and holds it back while the log's syncs are slow or calls wait for a core. Tables reach the disk in small bursts. Dead large values are also sought when a disk becomes nearly full.
- **A busy node works in clocked rounds,** and writes each stream once in a round. That saves most CPU at low rates from many clients, and adds about a millisecond to the median wait under load. A node runs up to four more threads than `--cores`, for goroutines that wait for the disk. While it uses about half of its cores, its threads no longer interrupt each other.
- **[Batches and streams](../docs/build/http.md#batches-and-streams) for other languages:** `Batch` in gRPC and JSON, and `Stream` in gRPC. Each call has its own outcome, ID and timeout.
- **Scans of data on disk take about half the CPU.** The Go client takes a third less CPU at high rates, is cheaper with little to batch, and asks for the map less often while nodes are slow to give it.
- **`catena bench kestrel --lasting-saves`** runs traffic whose saves reach the databases, and `--wave-every` adds waves of saves of up to 1 MiB. The report and the metrics have the disk's bytes by kind of work, and the log's write and sync times. `--via blocking --clients N` gives every client a caller.

### Memory, overload and planned work

- **A node keeps to `--memory`** under scans, floods of the greatest values, JSON, mass deletes and clients that never read. [Memory](../docs/operate/capacity.md#memory) gives the least budget for each kind of traffic. New metrics: `catena_memory_reserved_bytes` and `catena_memory_shortages_total`.
- **An overloaded replica gives its clients credit,** and the Go client refuses the surplus, so accepted calls no longer wait for seconds. Older clients ignore the credit and keep working.
- **Partitions share their shard fairly.** In any backlog they alternate, and a full one refuses only the busiest. Long scans and range conditions hold up only their own partition, and a call with many range guards ends in one attempt.
- **`catena freeze` and `catena thaw`.** A [frozen](../docs/operate/maintenance.md#freeze-and-thaw) cluster applies no write, through failovers, restarts and a rebuild, and serves reads and backups. So [a cut-over](../docs/operate/maintenance.md#cut-over-to-a-new-cluster) by backup and restore loses nothing.
- **`--await-restore`** starts a cluster that serves no call until it is restored. Calls to it, or to one in the middle of a restore, end at once as retryable. A restore or a backup leaves a hung head as soon as its shard has another.
- **Status says** what a drain or a new node waits for, [what holds a disk's space](../internal/storage/space/README.md#what-holds-the-space), that the cluster is frozen or its restore unfinished, and without a quorum which nodes are dead.

### Slow machines

- **A slow node is replaced like a failed one.** Each node's syncs, reads, round trips, lost packets and waits for a core are compared with its peers'. Status and the metrics name the node and the cause, and it returns by itself once it is well. A common cause, a hot shard and an overload excuse it. `--slow-from` sets the least delay that counts.
- **Time-outs follow the cluster's own delays,** and `--failure-timeout` also governs silent links and stalled disks. On Linux 6.15 or later, a lost packet is sent again after 20 ms, not 200.
- **A node that keeps failing** no longer restarts its grace period, and gets no shards until it has stayed up for two minutes. One that returns takes few snapshots at a time. A new leader of the membership service goes on with the grace period too.
- **One slow link** is found, named in status, and routed around. A replica that gets stuck in an open epoch is replaced.

### Formats

| Format | Version | Change |
|---|---|---|
| A node's folder and its log | **2** | Drafts, and two new kinds of record. Format 1 opens as it is |
| Messages between servers | **2** | Each call names its protocol |
| A shard's database; a snapshot | 2 each | Two more optional fields, for the jumps of versions and for a freeze |
| A log entry | 1 | A new kind, the steps of a freeze, and a mark on entries with large values |
| The Go client's stream; gRPC and JSON | `catena/1`; `catena.v1` | New operations and calls. Older clients keep working, after the steps above |
| A backup | 1 | None |

## 0.3.0

- **A recovery never guesses.** A shard with no full member waits for all its nodes. It went on after 30 s, and lost acknowledged writes if two folders were older copies. `catena recover --without NODE|RACK` accepts that risk, and `catena status` offers it. A node that returns with writes which were left out keeps them under an alarm, until `catena discard NODE`.
- **Dark members.** When a power cut leaves members of the membership service dark, `catena status` offers `catena recover --without ADDRESS`, and they can rejoin later. `replace-member` no longer hangs when a second member is missing.
- **A damaged file no longer rolls a shard back in silence.** A bad record in Pebble's manifest, or an older copy of the log or of a database, is [found at the start](../docs/operate/failures.md#damaged-files). A node also keeps a second copy of its `identity`.
- **An unreadable block costs one replica,** which is rebuilt, and so does a bad entry that a read of the log finds. Both stopped the node.
- **A disk that breaks** during a comparison, a backup or a start stops its node with the cause. The node could panic or hang.
- **Disks with sectors above 4 KiB** work, up to 64 KiB.
- **`catena rebuild-membership`** [makes the membership service anew](../docs/operate/recovery.md#rebuild-the-membership-service) from the nodes' folders, after most members, all their folders or all their addresses are lost. A service whose folders are older than the nodes' orders nothing until then, and raises an alert.
- **No node exits because another cluster's members answer.** It keeps serving, and logs the reason. One that starts with the wrong `--membership` waits and is not ready, where it used to exit.
- **Saved games cost half the disk writes.** Values of 4 KiB or more are stored apart from the rows, and merges never rewrite them.
- **Trades on data far larger than memory wait less.** Flushes and merges give way to calls, and a small node keeps the filters that save the most reads.
- **`catena bench kestrel`** runs trades beside gets, saves and logins, on players of 75 KB each. `--dataset` lets any benchmark carry on with data that is already loaded.
- **Metrics.** `catena_disk_used_bytes`, `catena_compaction_debt_bytes` and two counters of large values are new.
- **Callers cannot use up a server's open files.** Connections, backups, requests for the status and the databases' tables [each have a share](../internal/base/net/transport/README.md#open-files). Servers and `catena status` get in while clients hold all of theirs. A client over the limit gets HTTP 503, where it used to wait.
- **The default `--memory`** is half of a container's or a unit's limit, if there is one, also in `catena up`.
- **Slow DNS keeps no process out.** A look-up outlasts the dial that began it, and its answer serves while DNS is slow or down. A dial or a TLS handshake ends with its request.
- **Certificates.** A server does not adopt a renewal that lacks its host. The expiry metric counts intermediates and the CA.
- **`/readyz`** fails on a node that the membership service has turned away.
- **`catena up`** exits, and shows the cause, when all nodes or all members of an existing cluster end before it is ready. It waited for ever.
- **No call goes to another cluster.** Clients and commands ask all their addresses, and stop if those disagree. `Options.ClusterID`, `--cluster-id` and the header `Catena-Cluster` [pin the cluster](../docs/build/api.md#the-right-cluster). A client that outlives a restore gets `ErrWrongCluster`, and a silent address costs a command at most a second.
- **`null` in a JSON request is an error** that names the field. `"floor": null` spent without a floor.
- **`catena import` replaces another value only with `--overwrite`,** and otherwise writes nothing. It is no way to restore one partition, and the docs no longer offer it as one.
- **`ScanAll` and the scans of `Update` take time in proportion to their keys,** no longer hold up the shard's writes for long, and no longer fail at 48 MiB of keys. When writers starve them, the error is `ErrConflict` and says so.
- **A full disk stops only new data.** Heads refuse growing writes with the retryable reason `DISK_FULL` [before any member is full](../docs/operate/capacity.md#disk-space), and reads, deletes, failovers and restarts go on. Nodes used to exit, and could not start again. Shards move away from full nodes. Status, its page, metrics and alerts show each disk's room.
- **Members of the membership service survive a full disk.** They [keep a reserve](../internal/storage/space/README.md#members-of-the-membership-service) for starts and failovers, and wait for space once it is spent. They used to exit.
- **Deleted data [gives its space back](../internal/storage/space/README.md#deleted-data)** within two minutes, also on an idle cluster. So do expired request IDs and a quiet node's log.
- **Scans stay quick** after many deletes, by key or by prefix, and after many new keys. Readers no longer take a node past `--memory` after prefix deletes.

### Formats

| Format | Version | Change |
|---|---|---|
| A shard's database | **2** | Large values lie in packs. The first start upgrades format 1 |
| A snapshot | **2** | It carries such a database |
| A node's folder and its log | 1 | New files and new kinds of record. A node of 0.2.0 exits on such a log, and calls it damaged |
| The membership service's messages, log and state; links between nodes and the membership feed | 1; `catena/1` | New fields and messages |
| The Go client's stream; gRPC and JSON | `catena/1`; `catena.v1` | Older clients keep working |
| A log entry; a backup | 1 each | None |

## 0.2.0

- **Speed.** Commits wait less, and data that does not fit in memory is served nearly three times as fast.
- **Failover** is quicker. Time-outs grow during an overload, a returning rack enters its chains gradually, and a slow disk must pass a trial before its node returns.
- **Large clusters.** Idle nodes send fewer packets, stand-ins need fewer new connections, and a change to the map no longer costs each node and client work in proportion to the cluster.
- **Large values** take turns across a node's chains, and a small node merges them early. A node of 256 MiB with 40 replicas stays within `--memory` under a flood of values up to 1 MiB.
- **Damage to a large value or a filter** on disk is found at once. It could hold up the replica's chain for minutes, and take the node far past `--memory`. A stalled replica no longer keeps other chains' messages in memory, and a database no longer waits for a compaction to close.
- **The Go client** no longer takes regular bursts of asynchronous calls for an overload.
- **Request IDs** expire only as far as most members of the membership service agree on the time. A client and a head whose clocks are both ahead no longer make later IDs too old.
- **`--cores`** defaults to at most one core for each 64 MiB of `--memory`, and at least 2. Set it to use more. `catena up` keeps to the same limit unless `--node-cores` is given.
- **`catena verify`** runs on all heads at once, and says why it repeated a comparison.
- **`catena certs issue --renew`** syncs the new certificate before it replaces the old one.
- `scripts/measure.sh` replaces `scripts/bench-case.sh`, and takes `RESTART=1` too.

## 0.1.0

The first release.

- **Data.** Transactions within a partition, with counters, conditions, moves and prefix deletes; named and expiring request IDs; linearizable gets and scans, at the tail or on every replica; optimistic `Update`; `Resolve`.
- **Interfaces.** A Go client with blocking and asynchronous calls; gRPC, gRPC-Web, Connect and JSON over HTTP; the `catena` command, with shell completion.
- **Replication.** Chains of f+1 members, placed by rack; stand-ins for failed nodes and stalled disks; catching up from a log or a snapshot; recovery after a loss of power, also with lost or rolled-back disks; comparison of replicas by checksum, and rebuilding of those that differ; a membership service on Raft.
- **Storage.** One log for each node, and tables in memory over Pebble for each shard. Data may be larger than `--memory`. Overload is turned away as retryable.
- **Operations.** Mutual TLS with roles, and `catena certs`; adding, draining and removing nodes; replacing a member of the service; `destroyed` and `accept-loss`; rolling restarts with `catena wait`; online backup and restore; export and import; systemd units and a release script.
- **Monitoring.** `catena status`, a status page, Prometheus metrics and alert rules, health checks, profiles, and logs as text or JSON.
- **Tools.** `catena up` and `catena demo`; `catena bench`, with an audit and merging across machines; the same trade on Valkey, PostgreSQL and Pebble.
- **Tests.** A deterministic simulator, fault scenarios on real processes, a checker of the documented promises, and fuzzers.
- **Examples.** A shop and an escrow across partitions in Go, and a gRPC client in Node.js.

Not offered: transactions across partitions, key expiry, a change feed, and changing the number of shards except by a backup and a restore.

### Formats

A process refuses any other version, and names it.

| Format | Version |
|---|---|
| Streams: the Go client, links between nodes, the membership feed | `catena/1` |
| gRPC and JSON | `catena.v1` |
| A node's folder, its log, a log entry, a shard's database, and a snapshot | 1 each |
| The membership service's messages, log and state | 1 each |
| Backup | 1 |
