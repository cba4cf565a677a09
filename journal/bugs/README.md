# Bugs

Each bug has a file, with its area and its state below the title. `scripts/index-bugs.py` writes this page from those.

- **Open.** All or a part of it is among [the known issues](../../docs/decide/known-issues.md).
- **Fixed with a limit.** The entry says what the fix left, which a later entry may have mended.
- **Not changed.** It was no bug, or its cure was judged worse.

| Area | Open | Fixed with a limit | Not changed | Fixed |
|---|---|---|---|---|
| [Backups and archives](#backups-and-archives) | 0 | 6 | 1 | 87 |
| [Clients](#clients) | 0 | 2 | 1 | 68 |
| [Commands and monitoring](#commands-and-monitoring) | 0 | 3 | 0 | 34 |
| [Disk space](#disk-space) | 3 | 7 | 0 | 24 |
| [Failover and repair](#failover-and-repair) | 2 | 2 | 0 | 46 |
| [Memory and overload](#memory-and-overload) | 3 | 8 | 0 | 29 |
| [Reads and expiry](#reads-and-expiry) | 1 | 0 | 0 | 14 |
| [Recovery](#recovery) | 0 | 10 | 0 | 71 |
| [Request IDs](#request-ids) | 3 | 1 | 0 | 55 |
| [Resharding](#resharding) | 0 | 1 | 0 | 11 |
| [Security](#security) | 1 | 2 | 0 | 13 |
| [Several partitions](#several-partitions) | 1 | 0 | 1 | 22 |
| [Storage](#storage) | 1 | 1 | 0 | 19 |
| [Tests](#tests) | 0 | 0 | 1 | 26 |
| [The change feed](#the-change-feed) | 0 | 0 | 0 | 21 |
| [The gateway](#the-gateway) | 2 | 0 | 0 | 21 |
| [Upgrades](#upgrades) | 0 | 4 | 2 | 25 |

## Backups and archives

**Fixed with a limit**

- [An archive stood still after the clocks were ahead](archive-stalls-after-clocks-ahead.md)
- [A freeze or a cession was reported while only the shards' logs had it](freeze-reported-before-it-is-stored.md)
- [More ways in which an import doubles, or is refused](import-still-doubles.md)
- [A second run of an interrupted merge doubled an item](merge-rerun-doubles.md)
- [`promote` opened a second writable cluster](promote-leaves-two-clusters.md)
- [The old cluster sold again when it booted after a promotion](restarted-cluster-sells-after-promotion.md)

**Not changed**

- [A restore to a time can order overlapping commits otherwise than a read did](restore-orders-overlapping-commits-by-their-start.md)

**Fixed**

- [A lost archive.json barred a restore](a-lost-archive-json-barred-a-restore.md)
- [The alerts missed two dead archives, and paged for two sound states](archive-alerts-mislead.md)
- [A late upload replaced an entry of an archive](archive-entry-overwritten.md)
- [The archiver missed damage that kept a file's size](archive-misses-damage-within-a-file.md)
- [An archive that had lost a file was called restorable](archive-misses-lost-file.md)
- [An archive missed a refusal while the feed was off, and showed no gap](archive-misses-refusal-while-feed-off.md)
- [An archive that was gone was called complete](archive-removed-unnoticed.md)
- [An archiver tried only once to close its old cluster](archiver-cedes-once.md)
- [After an upgrade, a backup could succeed that no restore would load](backup-block-too-large.md)
- [A backup dropped the time of the earliest call](backup-drops-earliest-call.md)
- [A command of another release backed up half a restore](backup-of-half-a-restore.md)
- [A backup waited a minute for a hung head](backup-waits-for-hung-head.md)
- [A backup made a closing copy look damaged](capture-removed-while-made.md)
- [Backup and restore died with the node that they were given](commands-follow-one-address.md)
- [`restore --partition --as` erased acknowledged keys](copy-erases-keys.md)
- [An export had a state that the cluster never had](cut-has-write-before-it-commits.md)
- [One damaged file barred a whole archive](damaged-archive-file.md)
- [A shard with no range waits for an archiver that runs](emptied-shard-waits-for-running-archiver.md)
- [`import --overwrite` deleted a live key](expired-line-deletes-live-key.md)
- [Import took a broken export for a whole one](export-cut-at-line-end.md)
- [An export ended when a connection brought damaged bytes](export-ends-at-damaged-bytes.md)
- [A partition's export had the bounds of another shard](export-has-other-shards-bounds.md)
- [An export failed at its end on a file system without hard links](export-needs-hard-links.md)
- [One export replaced another](export-replaces-export.md)
- [A failover stopped an import of keys that were there already](failover-stops-an-import.md)
- [The feed dropped what the archive still lacked](feed-drops-what-the-archive-lacks.md)
- [A partition's first restore spoke of an earlier one](first-restore-names-an-earlier-one.md)
- [One failed request redid a replay's round](flaky-store-starves-replay.md)
- [A partition's restore from another cluster's archive closed it, and hung](foreign-archive-closes-partition.md)
- [A full disk barred every rerun of a partition's restore](full-disk-bars-rerun.md)
- [Seven gaps that a test of the archive's fixes found](gaps-in-the-archives-proof.md)
- [Partitions that were restored to one time had half of a trade](half-a-trade-in-restored-partitions.md)
- [Import changed invalid UTF-16](import-changes-utf16.md)
- [An import brought a moved item back, and a second run of one payment](import-doubles-items.md)
- [Import left out a key that had a chosen twin](import-drops-colliding-key.md)
- [`import --overwrite` gave equal keys new versions](import-overwrite-rewrites.md)
- [An import showed keys that had expired](import-shows-expired-keys.md)
- [An import took an outcome that was cut short](import-takes-cut-outcome.md)
- [A late request closed a restored partition](late-lock-closes-partition.md)
- [A late lock closed a partition after `reopen`](lock-lands-after-reopen.md)
- [A damaged entry spoiled the full backup after it](lost-entry-spoils-next-backup.md)
- [A shard that `accept-loss` had emptied ended the archiver](lost-shard-ends-archiver.md)
- [A newer export beside an older one doubles an item](newer-export-doubles-item.md)
- [A cluster obeyed a command that was older than its level](old-command-is-obeyed.md)
- [A backup that was taken over dropped its successor's cut](ousted-backup-drops-cut.md)
- [A backup that was taken over deleted its successor's pieces](overtaken-backup-erases-finished-one.md)
- [An overtaken restore of a partition reported success](overtaken-restore-reports-success.md)
- [A partition's restore doubled goods unasked](partition-restore-doubles-goods.md)
- [A partition's restore that filled the disk could not be given up](partition-restore-fills-disk-for-good.md)
- [A backup or an export that paused stopped all others](paused-export-stops-backups.md)
- [A second promotion hid the standby's time](promote-hides-its-time.md)
- [A promotion skipped its proof once a shard was open](promote-skipped-its-proof-once-a-shard-was-open.md)
- [`promote` opened a standby without the last writes](promote-without-proof.md)
- [A promotion closed another standby that had just opened](promotion-closes-a-standby-that-has-opened.md)
- [A promotion closed the old cluster, and then failed](promotion-closes-before-it-can-finish.md)
- [A refill right after a forced recovery left a range empty](prompt-refill-leaves-range-empty.md)
- [A proxy's 404 ended a standby and an archiver](proxy-404-ends-standby.md)
- [Pruning deleted the backup that a restore was loading](prune-breaks-running-restore.md)
- [An old standby cannot refill a lost shard](pruned-standby-cannot-refill.md)
- [Three refills after moves went wrong](refill-after-moves.md)
- [A refill after a reshard closed its shard for good](refill-after-reshard-stays-closed.md)
- [Refilling a lost shard dropped parts that the backup had](refill-splits-commits.md)
- [`reopen` made a new cluster refuse its restore](reopen-bars-restore.md)
- [A shard that went back to its time as a standby split commits](reopened-shard-splits-commits.md)
- [A reshard kept a backup from getting its cut](reshard-starves-backup.md)
- [A restore stored omitted values as empty ones](restore-empties-omitted-values.md)
- [A restore to the latest time opened at an older one](restore-latest-resumes-older-time.md)
- [A shard that was emptied during a cut-over came back thawed](restore-loses-freeze.md)
- [An interrupted restore opened half a partition "as it was"](restore-opens-half-a-partition.md)
- [A restore over a slow link failed at every run](restore-over-slow-link.md)
- [A restore opened a shard that it had not loaded](restore-skips-lost-shard.md)
- [A restore to a time was not always a state that the cluster had](restore-to-a-time-is-not-a-past-state.md)
- [A second refill left out a range that had moved twice](second-refill-leaves-out-range.md)
- [A second refill closed its shard for good](second-refill-stuck.md)
- [An index that ended at a full backup barred the latest restore](short-index-bars-latest-restore.md)
- [A shorter `feed --keep` dropped what an archive lacked](short-keep-drops-backlog.md)
- [An export that nobody read outlived SIGTERM](signal-and-blocked-pipe.md)
- [A restore of a partition was silent about a broken pipe](silent-restore-of-a-partition.md)
- [A standby skipped an entry that was written anew](standby-skips-rewritten-entry.md)
- [A stopped backup or export kept its heads' checkpoints for good](stopped-backup-keeps-checkpoints.md)
- [One answer of 408 ended an archive or a standby](store-timeout-ends-archive.md)
- [Two backups into one folder both succeeded](two-backups-in-one-folder.md)
- [Two commands left a standby's shards in different rounds](two-commands-begin-different-rounds.md)
- [Two restores could each take some shards of a cluster](two-restores-share-a-cluster.md)
- [A time that was never set restored the latest state](unset-time-restores-latest.md)
- [A whole export lacked the earliest call of a partition without rows](whole-export-lacks-earliest-call.md)
- [The operator's clock let a copied ID run again](wrong-clock-drops-markers.md)

## Clients

**Fixed with a limit**

- [A process that was short of CPU stopped reading its answers, and stayed so](shared-readers-starved.md)
- [Slow polls for the map delayed a failover](slow-polls-delayed-a-failover.md)

**Not changed**

- [A pickled `Txn` that waits longer than its keep is too old](python-queued-txn-too-old.md)

**Fixed**

- [Python's `AsyncClient` reported ten payments and made one](async-commit-drops-orders.md)
- [The Go client kept a dead connection behind a blocked write](blocked-writer-keeps-connection.md)
- [A lost answer could go unchecked](check-before-its-repair.md)
- [The clients' scans showed a sword twice or never](client-scan-shows-half-a-trade.md)
- [Clients refused sound certificates, names and proxies](clients-refuse-sound-certificates.md)
- [Calls that ended early never showed that UDP was blocked](early-end-hid-a-blocked-path.md)
- [The escrow example stranded a trade, and could destroy gold](escrow-strands.md)
- [The guide's consumers stopped for good at a long name or a restore](examples-stop-at-the-limits.md)
- [Behind a proxy, a fast clock's update called a paid order invalid](fast-clock-calls-paid-order-invalid.md)
- [A feed from now held sound calls, and hasty calls kept it from opening](feed-from-now-and-calls-hinder-each-other.md)
- [A feed from now missed commits in three clients](feed-from-now-misses-commits.md)
- [A feed in Python or C# never said that a shard was down](feed-hides-down-shard.md)
- [A feed in Python or C# never caught up beside quick writers](feed-never-catches-up.md)
- [TypeScript's feed read the wrong cluster, missed a silent shard, and kept the process alive](feed-typescript-follow.md)
- [Feeds ended at a member, fell behind, and missed new nodes](feeds-lose-their-way.md)
- [A Go client that was idle during a move never found its cluster again](idle-client-after-move.md)
- [An invalid argument in `UpdateWithID` cancelled the ID in Go](invalid-argument-cancels-id.md)
- [In TypeScript an ID never ended once its function had thrown](kept-id-cancelled-for-good.md)
- [Deadlines were late behind a slow call](late-deadlines-behind-slow-call.md)
- [A busy client never left a path that lost datagrams](lossy-path-stayed-in-use.md)
- [One hung node stopped every client of a name for all nodes](name-of-many-nodes.md)
- [`AsNewCall` had no effect after `CommitAsync`](new-call-too-old.md)
- [The Node.js stream example hung on a silent node](node-stream-example.md)
- [Python and C# took a short page for the whole range at a node of 0.7.0](old-node-cuts-page-short.md)
- [The guide's `noteOwners` could not go on from what 0.8.0's had written](owners-of-old-consumer.md)
- [A process with many Go clients ran out of open files](ports-took-the-files-of-streams.md)
- [Behind a proxy, Python and C# stayed with a silent node](proxy-hides-silent-node.md)
- [Python's gRPC connection did not check the server's role](python-checks-no-role.md)
- [The copies of a Python template were paid once](python-copies-pay-once.md)
- [Python hung in a finalizer, at exit and after a fork](python-hangs-in-a-finalizer.md)
- [Python could not connect once its main thread had ended, or its executor was busy](python-needs-the-default-executor.md)
- [A `Txn` that release 0.8.0 had pickled did not load](python-old-pickle-does-not-load.md)
- [After a fork, Python did not see its node's connection end](python-pool-hides-closed-connection.md)
- [Another program could use up a Python client's files](python-port-uses-up-files.md)
- [On a busy link a rare loss cost a call 100 ms](rare-loss-waited-for-a-check.md)
- [A busy record still stopped `Repair`, if the deadline fell within a commit](repair-stops-at-late-run.md)
- [One wide or busy record stopped an index's `Repair` for all others](repair-stops-at-one-record.md)
- [A repaired call was answered by the path that had lost it](repaired-call-lost-twice.md)
- [With a fast clock, an update that gave up took its whole timeout](resolve-ignores-its-offer.md)
- [A call ran after its resolve had said that it never would](resolved-call-runs.md)
- [A run's scan of large moved values was invalid](run-scan-after-moves.md)
- [A run's scans used up its operations](run-scan-guards.md)
- [A scan among deleted prefixes counted as many operations](scan-among-deleted-prefixes.md)
- [A second Close returned before the callbacks](second-close.md)
- [Work that took over 2 s started again for ever](silence.md)
- [A silent connection was kept for 10 s after a large write](silent-after-large-write.md)
- [One patient call kept all others at a dead node](silent-node-keeps-calls.md)
- [A silent seed delayed a new client's map by 8 s](silent-seed-delays-the-first-map.md)
- [One slow call delayed the repair of a client's other calls](slow-call-delayed-repairs.md)
- [Python and C# cut a connection that was busy with a large call](slow-link-counts-as-silence.md)
- [A client stayed on UDP that a router queued](slow-path-stayed-in-use.md)
- [A paid order was `INVALID` when its repeat had no time left](spent-timeout-ends-doubt.md)
- [An ID that was stored as text came back as another ID](stored-id-pays-twice.md)
- [A wide record that 0.8.0 had indexed could not be deleted or shrunk](stored-wide-record-stays.md)
- [A tail sent datagrams to an address that had not proved itself](tail-sends-to-a-stranger.md)
- [A Go `Txn` kept the wrong beginning](txn-keeps-wrong-beginning.md)
- [A Python `Txn` got two IDs, between threads or processes](txn-takes-two-ids.md)
- [A quiet TypeScript consumer yielded nothing after a GOAWAY](typescript-feed-silent-after-goaway.md)
- [TypeScript called an ID that is too long unknown](typescript-long-id-unknown.md)
- [TypeScript dropped a floor or a filter of the wrong shape](typescript-options-widen.md)
- [An update that Go applied was invalid in TypeScript](typescript-queue-update-invalid.md)
- [The TypeScript client asked only one machine of a name](typescript-stale-record.md)
- [TypeScript clients stayed on a node that was cut off](typescript-stays-on-cut-off-node.md)
- [A client with no pin wrote to another cluster](unpinned-client-writes-elsewhere.md)
- [One TypeScript update committed two runs](update-commits-twice.md)
- [Three clients counted each page of a scan as an operation](update-counts-each-page.md)
- [An update hid that its ID was cancelled](update-on-cancelled-id.md)
- [A repeated update said that nothing had changed](update-replay.md)

## Commands and monitoring

**Fixed with a limit**

- [On Kubernetes, an update or a drain stopped a pod that could not be spared](kubernetes-stops-two-pods.md)
- [`catena wait` passed a member whose disk had hung](wait-passes-member-with-hung-disk.md)
- [`catena wait` trusts links that nothing uses](wait-trusts-unused-links.md)

**Fixed**

- [An operator's call died with the node that it was given](call-dies-with-address.md)
- [An operator's call failed because the leader had just hung](call-waits-for-hung-leader.md)
- [The cut-over left the old cluster answering stale reads](cut-over-stale-reads.md)
- [`drain` succeeded for the node with the only copy](drain-returns-early.md)
- [Exit codes that did not say what happened](false-exit-codes.md)
- [A variable made `catena scan` show half a trade](flags-from-the-environment.md)
- [The command that ends a forfeit's warning acts on an alarm](forfeit-advice-hits-alarm.md)
- [A freeze and a thaw both succeeded, and half a cluster was frozen](freeze-and-thaw-both-succeed.md)
- [A value of `-h` was reported as stored](help-as-a-value.md)
- [The hint after an unknown outcome named another ID when pasted](hint-quotes-for-go.md)
- [The status of a large cluster hides a closed partition](large-status-hides-closed-partition.md)
- [A log that nobody read stopped shards](log-blocked.md)
- [Servers died with the reader of their log](log-closed.md)
- [A range without a shard raised no alert, and passed `verify`](lost-ranges-raise-no-alert.md)
- [No alert for shards that stay frozen or lack their restore](no-alert-for-closed-shards.md)
- [A thaw that was refused had thawed other shards](refused-thaw-thaws-others.md)
- [`replace-member` with swapped addresses exited with 0](replace-member-swapped.md)
- [A restarted node hid the shards from commands](restarted-node-hides-shards.md)
- [`catena scan` showed half of a trade](scan-shows-half-a-trade.md)
- [Status could describe the time before its question](status-from-before-its-question.md)
- [The status hid a range that had no shard](status-hides-lost-range.md)
- [A thaw beside a retirement left a cluster that took writes with no service](thaw-beside-retire.md)
- [Stalled shards kept healthy ones frozen](thaw-blocked-by-stalled-shards.md)
- [`txn --id` refused a document with `keep_id_ms`](txn-id-flag-beside-keep.md)
- [`txn --keep-id` never applied again](txn-keep-id-never-again.md)
- [`catena up` was never ready after a node was removed](up-after-remove.md)
- [A URL was taken for a path](url-taken-for-path.md)
- [`verify` never ended](verify-hangs.md)
- [`verify` gave up on a shard after a split](verify-ignores-a-larger-map.md)
- [`verify` failed while a background comparison ran](verify-meets-background-comparison.md)
- [Verify waited for a hung head again for each of its shards](verify-waits-for-a-hung-head-again.md)
- [`catena wait` counts a destroyed node as one to spare](wait-counts-a-destroyed-node.md)
- [A wait let a rolling restart go on beside a stalled node](wait-passes-benched-node.md)
- [`catena wait` succeeded, and the next stop closed every shard](wait-passes-unsafe-stop.md)

## Disk space

**Open**

- [On an ext4 that root had filled, a delete freed nothing behind a large flush](backing-lost-to-root.md)
- [On a filled disk, deleting part of a shard frees nothing](merge-space-is-not-held.md)
- [A stand-in's own log can leave no room for its copy](stand-in-log-shuts-out-copy.md)

**Fixed with a limit**

- [A damaged copy kept the space that its replacement needed](damaged-copy-keeps-space.md)
- [A draft that found no space stopped the whole log](draft-stops-log.md)
- [An exhausted node kept the space of a damaged copy](exhausted-node-keeps-damaged-copy.md)
- [A long log never shrank on an overfilled disk](long-log-on-overfilled-disk.md)
- [Shards could not move off disks that another program kept full](moves-wait-for-a-flush-without-space.md)
- [A node did not start on a small ext4 that root had filled](small-disk-start-lost-to-root.md)
- [A flush that found no space kept deletes from freeing any](stuck-flush-blocks-deletes.md)

**Fixed**

- [A restarted node gave its backing up while it waited for its chain](backing-lost-at-start.md)
- [A busy node stopped collecting dead saves](busy-node-stops-collecting.md)
- [On a nearly full disk and crowded cores, collection took minutes](collection-too-slow-on-a-full-disk.md)
- [Verify, backup and export never ended while a flush waited for space](commands-wait-for-a-flush-without-space.md)
- [Starts that failed filled the disk](crash-loop-fills-disk.md)
- [No node started on a file system of 8 EiB, or of no size](endless-disk.md)
- [Writes were refused for 3 s after a full disk had space again](freed-space-counts-late.md)
- [A small disk that had filled up had no free space left](full-disk-has-no-free-space.md)
- [A file could take over the bytes of another](half-written-blank.md)
- [A hung joiner kept its source's deleted data on disk](hung-joiner-pins-space.md)
- [An idle log could stay at 21 MiB](idle-log-keeps-its-spare.md)
- [A repair onto a nearly full node stopped the shard](joiner-without-space.md)
- [A drain waited although its disk had been enlarged](larger-disk-keeps-misses.md)
- [On a filled disk, deleting everything freed nothing](merge-blocks-reclaiming.md)
- [One second of a full disk stopped a shard for good](merge-never-retried.md)
- [A merge could be larger than the room that was kept for it](merge-outgrows-its-room.md)
- [A checkpoint that ran out of inodes was called corrupt](no-inodes-called-corruption.md)
- [A reserve that was removed was not made again](removed-reserve-not-refilled.md)
- [Renewing keys filled the disk, and deleting them freed nothing](renewed-keys-fill-the-disk.md)
- [A repair from the logs exhausted a disk that was too small for it](repair-from-logs-exhausts-disk.md)
- [The reserve freed nothing on an ext4 that root had filled](reserve-lost-to-root.md)
- [The survey for dead data saw few of the long keys](survey-skips-unlisted-indexes.md)
- [All databases surveyed at one moment](survey-waves.md)
- [An unreadable copy was erased for a snapshot that still had no room](unreadable-copy-erased-in-vain.md)

## Failover and repair

**Open**

- [Under heavy loss, a chain moved to the rack that the leader hardly reached](chain-moves-to-the-far-rack.md)
- [Four choices each judged weak nodes in their own way](weak-nodes-and-stopping-racks.md)

**Fixed with a limit**

- [Resends fed their own queue](resends-feed-their-own-queue.md)
- [A promoted stand-in replayed its shard's whole log](stand-in-replays-the-whole-log.md)

**Fixed**

- [Members built their state from their own flags](await-restore-flag.md)
- [A leader that waited for its disk said that all was well](blocked-leader-hides-outage.md)
- [A copy began at zero after each short stall](copy-starts-over.md)
- [A joiner waited for ever for a source that was never ready](copy-waits-for-full-source.md)
- [A dead path between two racks stalled every shard again and again](cut-never-settles.md)
- [A leader whose rack flapped declared the sound racks down](cut-off-leader-evicts.md)
- [A repair stopped for good if its only stand-in was being drained](draining-stand-in.md)
- [A member that kept dying still unseated each leader, in two cases](dying-member-unseats-leader.md)
- [An empty member was ready before it had any state](empty-member-is-ready.md)
- [Unreachable stand-ins were tried without end](endless-stand-ins.md)
- [A spike in a leader's first readings kept a new node from its share](first-spike-stands-for-good.md)
- [A flapping rack passed for an overload](flapping-rack-passes-for-overload.md)
- [Flaps beyond one rack passed for an overload](flaps-beyond-one-rack.md)
- [Racks that flapped out of step passed for an overload](flaps-out-of-step.md)
- [A flood excused a faulty disk for seconds after its end](flood-excuses-disk-after-its-end.md)
- [A grace period of five minutes took seven](grace-on-a-standing-clock.md)
- [A node was held out of a chain on its last copy](held-from-last-copy.md)
- [A shard stopped because only the leader missed its survivors](leader-misses-survivors.md)
- [A leader that no node could reach stayed the leader](leader-without-nodes.md)
- [Lost packets between two racks stopped shards](loss-between-two-racks.md)
- [A rack that lost packets kept the leader, and its places](lossy-rack-keeps-leader.md)
- [A node that was away while all members were replaced never found the service again](node-misses-new-members.md)
- [A member with an old folder never caught up from a leader that it did not know](old-member-never-catches-up.md)
- [One dead TCP connection stopped a shard until the kernel gave it up](one-dead-connection.md)
- [A node could not reach itself](own-name-unreachable.md)
- [A path that dropped only large packets stopped its chain again and again](path-drops-large-packets.md)
- [After a pause of the members, nothing was repaired for twice as long](paused-members-delay-repair.md)
- [A chain was never repaired while one member could not reach the service](repair-stops-unheard.md)
- [A replaced member ran on and said that it was ready](replaced-member-ready.md)
- [A rack's restart beside a slow node started needless snapshots](restart-beside-a-slow-node.md)
- [A dead node never showed as down](restarted-joiners-vouch-for-the-dead.md)
- [A member that died after each start kept the service without a leader](restarting-member-stops-failover.md)
- [Two restarts in turn left the service without a leader while a third member was down](rolling-restart-strands-service.md)
- [A short chain stayed behind a cut that one node bridged](short-chain-never-crosses.md)
- [Writes were acknowledged only on the two nodes that were cut off](short-chain-on-cut-side.md)
- [A short chain behind a cut waited for a change of order](short-chain-waits-for-its-order.md)
- [A joiner stayed with a source whose copy only trickled](source-trickles.md)
- [A snapshot during a write made every member panic](stale-change-of-members.md)
- [Disks that stalled for 2 s in turn brought most shards down to one full copy](stalls-melt-cluster.md)
- [Stand-ins pile up on few nodes under a cut between racks](stand-ins-pile-up-under-a-cut.md)
- [Two stuck replicas took each other's place without end](stuck-joiners-take-turns.md)
- [One stuck replay held up all of a node's joiners](stuck-replay-holds-joiners.md)
- [A tail that missed the opening at a change of leader blocked its shard](tail-misses-opening.md)
- [Two members that lost the service and each other stopped their shard, and status said that it took writes](two-members-unheard.md)
- [A node that had lost the service stopped its shards with any further fault](unheard-node-stalls.md)
- [One node that its peers could not reach kept shards down](unreachable-last-member.md)

## Memory and overload

**Open**

- [Holds with large values take a small node far past its memory](guest-saves-pass-memory.md)
- [Many commits over several partitions passed a node's memory](many-spanning-calls-pass-memory.md)
- [A small write waited until a large one of its shard was applied](small-writes-pass-a-large-entry.md)

**Fixed with a limit**

- [A common deadline took an idle node far past its memory](common-deadline-passes-memory.md)
- [A flood of large values now and then passed the budget](large-values-borrow-the-margin.md)
- [A long call stopped its shard's other partitions](long-calls-stop-their-shard.md)
- [A node passed its memory after a pause](paused-node-passes-memory.md)
- [A node had 129 MiB of 128 amid moves and backups](pieces-and-batches-pass-memory.md)
- [A returning node exited if its disk stalled while it caught up](returning-node-exits.md)
- [Small writes waited behind large ones of their own shard](small-writes-behind-their-shard.md)
- [Small writes waited behind large ones of many other shards](small-writes-passed-over.md)

**Fixed**

- [Small nodes passed their budget when all returned at once](all-return-passes-memory.md)
- [Two ways past a crowded log could end a node](appends-pass-a-crowded-log.md)
- [A stalled disk ended nodes with much memory](backlog-exits.md)
- [Backups and restores were outside the ledger](backup-passes-memory.md)
- [An idle node's ledger never became empty](cache-counts-as-work.md)
- [Connections were outside the ledger](connections-outside-the-ledger.md)
- [The node with the last copy reached twice its budget while it was copied](copies-pass-memory.md)
- [The credit refused loads that a chain could carry](credit.md)
- [Long lifetimes left one table for each flush](deadlines-pile-up-tables.md)
- [Consumers took a node far past its memory](feed-consumers-pass-memory.md)
- [With the feed on, small packs were never merged](feed-piles-up-packs.md)
- [A follower that fell behind passed its memory](followers-pass-memory.md)
- [Each busy gRPC connection took 1 MiB](grpc-connections-memory.md)
- [Large reads over several partitions passed the memory budget](guest-reads-pass-memory.md)
- [A call that waited for a held partition kept the overdraft of reads](held-call-keeps-overdraft.md)
- [One held partition kept a client's other partitions waiting](held-partition-fills-lane.md)
- [A long range condition held up other partitions' writes](long-call-holds-others.md)
- [With long keys the tables' indexes grew past the budget](long-keys-memory.md)
- [Long names of partitions tripled a node's memory](long-partition-memory.md)
- [Manifests and samples of calls took more than the data](manifests-grow-for-days.md)
- [A small commit of many moves copied all their values before it was found invalid](many-moves-pass-memory.md)
- [A node passed its budget with cgo, or with many clients](memory-with-cgo-and-clients.md)
- [Moves of large values kept the overdraft](moves-keep-overdraft.md)
- [One commit with many range guards took a head to many times its budget](range-guards-memory.md)
- [A node that returned under load passed its memory](return-passes-memory.md)
- [A source held any number of joiners' batches](served-batches-pass-memory.md)
- [A reader's slow frames stopped a node's large writes](slow-frames.md)
- [Snapshots of large values took a head to over twice its memory](snapshots-pass-memory.md)
- [Chains that had stopped together each kept a large write](stopped-chains-pass-memory.md)

## Reads and expiry

**Open**

- [A read that kept losing its digests still stopped its shard](lost-digests-stop-shard.md)

**Fixed**

- [A condition took a renewed key for absent](condition-follows-a-renewal.md)
- [Keys never expired on a head that reached only one member](head-without-clocks.md)
- [A pause made keys expire late for as long as the service had no quorum](late-ping-sets-clock-back.md)
- [A long read and a cession waited for each other](long-read-waits-for-a-cession.md)
- [The first reads after an outage showed expired keys](outage-shows-expired-keys.md)
- [A long commit passed a range condition that had guessed its version](range-guesses-own-version.md)
- [Scans showed an expired key that a read held](read-keeps-expired-key.md)
- [A long read lost its work whenever its client got large values](scan-beside-gets.md)
- [Resuming a scan or a guard used up its slice](scan-gains-one-key-a-run.md)
- [Scans of one partition cost the square of their number](scan-herd.md)
- [Scans showed keys long after their deadline](scans-show-overdue-keys.md)
- [A head with a slow clock shortened lifetimes](slow-head-shortens-lifetimes.md)
- [A read of many small range guards no longer ended](small-guards-restart.md)
- [A read of 180 counters was invalid for reading over 48 MiB](small-read-too-much.md)

## Recovery

**Fixed with a limit**

- [A rebuild mixed two histories after all folders were rolled back](all-folders-rolled-back.md)
- [The check missed the commits of a history that was given up](check-misses-given-up-history.md)
- [A new leader, or a second rollback, undid a choice between two histories](choice-forgotten-by-new-leader.md)
- [A shard erased the only copy of its writes to a range that had moved](forfeited-rows-are-erased.md)
- [`accept-loss` thawed a frozen shard](freeze-lost.md)
- [A shard opened on old disks although a damaged log had later commits](hole-hides-commits.md)
- [A kept history yields to nodes that return](kept-history-yields.md)
- [A shard that lost its disks came back with the feed off](lost-shard-forgets-the-feed.md)
- [A removed node was counted in a rebuild](removed-node-counts.md)
- [A spill forgot what was committed](spill-hides-commits.md)

**Fixed**

- [A rebuild preferred an abandoned history](abandoned-history-wins.md)
- [`accept-loss` was taken with nothing lost, and stayed armed](accept-loss-lingers.md)
- [`accept-loss` opened the history that was to be given up](accept-loss-opens-other-history.md)
- [A kept copy was erased after one more fault](alarm-forgotten.md)
- [An assembler said that it was stuck while its snapshot arrived](assembler-stuck-while-copying.md)
- [A chain stayed behind a cut for the sake of entries that never committed](assembly-needs-cut-off-stand-in.md)
- [The check did not run in a ceded shard, or on a full disk](check-stops-where-backups-are-needed.md)
- [Clones put live nodes out](clone-takes-name.md)
- [A recovery ignored a damaged replica's log](damaged-log-ignored.md)
- [The order to discard never lapsed](discard-erases-last-copy.md)
- [The discard of a node with no alarm erases a shard's kept rows](discard-of-a-calm-node-erases-kept-rows.md)
- [A discard waited for good for a member to erase its copy](discard-ordered-to-a-member.md)
- [`discard` silenced the alarm for a file that did not exist yet](discard-silences-later-alarm.md)
- [Emptied members reopen a closed chain](emptied-members-reopen-closed-chain.md)
- [An empty added shard waited for `accept-loss` with every disk in place](empty-added-shard-recovered-twice.md)
- [A folder had some facts of a map without the others](facts-in-four-writes.md)
- [A return to a lost history raised an alarm for writes from long before](false-alarm-after-a-return.md)
- [A returning node raises a false alarm after two recoveries](false-alarm-after-two-recoveries.md)
- [An old folder got a false alarm](false-alarm-old-folder.md)
- [A restart of the whole service went unrecorded if its first leader died early](first-leader-hides-restart.md)
- [A follower's map halted a sound service](follower-map-halts-service.md)
- [A forced recovery did not pass over an assembler that nobody reached](forced-recovery-pinned.md)
- [Versions from another cluster were issued again](foreign-versions-repeat.md)
- [A half-erased copy counted as sound](half-erased-copy.md)
- [`accept-loss --keep` takes a node whose writes are left out](keep-names-a-node-that-is-left-out.md)
- [A seal did not ask a node that kept a copy](kept-copy-not-asked.md)
- [A rebuild, or a recovery without a member, could take effect at any later time](late-call-lapses.md)
- [A late order erased the last copy](late-order-erases-last-copy.md)
- [A delayed accept-loss emptied a shard in a later outage](late-word-meets-later-outage.md)
- [A new copy repeated the last report of an erased one](new-copy-repeats-old-report.md)
- [After a rebuild, a sound copy behind a trimmed table could not assemble](no-assembler-behind-a-trimmed-table.md)
- [No shard could be added after a rebuild of the service](no-shard-added-after-a-rebuild.md)
- [A safety copy made a start delete the database](numbered-name-erases.md)
- [An old chain ran on beside nodes that knew better](old-chain-runs-on.md)
- [A copy from before the last open epoch was served](old-epoch-served.md)
- [After a rebuild, an old memo disowned the only full copy](old-memo-disowns-copy.md)
- [A service on old folders used epochs again](old-service-reuses-epochs.md)
- [A map from a peer keeps a resumed chain open after the halt](peers-map-keeps-fork-open.md)
- [After a rebuild, a sound folder of 72 epochs' age got an alarm](rebuild-false-alarm.md)
- [After a rebuild a shard asked for `accept-loss`, with every write on a live node](rebuild-finds-no-assembler.md)
- [A rebuild from idle nodes forgot the added shards](rebuild-forgets-added-shards.md)
- [A rebuild did not store what the memos proved](rebuild-forgets-memo.md)
- [A rebuild ended the alarm for writes that were set aside](rebuild-forgets-set-aside.md)
- [A rebuild suggested a wrong number of shards](rebuild-guesses-shards.md)
- [A rebuild served an old copy although a running node knew better](rebuild-ignores-maps.md)
- [A rebuild picks the chain that the halted service has closed](rebuild-picks-closed-chain.md)
- [`recover --without` succeeded while shards still waited](recover-succeeds-while-shards-wait.md)
- [A word for one recovery held for later ones](recover-without-lingers.md)
- [A rebuild did not know of a removal that had just returned](removal-not-stored-yet.md)
- [A removed node took its name back from a new one](removed-node-takes-name.md)
- [A node that was off at a rebuild, and was then removed, came back](removed-unseen-node-returns.md)
- [A repeated `discard` erased a shard's kept rows](repeated-discard-erases-rows.md)
- [An empty copy of a forgotten shard was left over](report-before-its-shard.md)
- [A waiting shard accepted its loss at a restart](restart-forgets-proof.md)
- [Restarts of a chain left the order of versions to chance](restarts-disorder-versions.md)
- [A return to an earlier history raised a false alarm](return-forgets-rifts.md)
- [A node with a removed one's name missed a seal, and blocked `accept-loss`](reused-name-misses-a-seal.md)
- [After a rebuild, one scarred log needed accept-loss](scar-after-rebuild.md)
- [After a rebuild, a shard waited for `accept-loss` although a joiner showed that nothing was lost](scarred-joiner-is-no-witness.md)
- [A recovery passed over a log that had lost its word](scarred-log-passed-over.md)
- [A second recovery raised a false alarm](second-recovery-widens-a-rift.md)
- [A file of set-aside writes lacked an entry that the log had](set-aside-omits-an-entry.md)
- [A rebuilt service added a shard that already existed](shard-added-twice-after-a-rebuild.md)
- [A second rebuild takes a very old copy for another history](stale-copy-is-rival.md)
- [A replica repeated an alarm that a recovery had ended](stale-replica-alarm.md)
- [The status named a lost range after a plain power cut](status-names-lost-range-after-power-cut.md)
- [A moved range has two owners after its source and the service go back](two-owners-after-a-rollback.md)
- [Two scarred logs stopped a shard within f](two-scars-stop-shard.md)
- [Clones that had been turned away took over after a power cut](waiting-clone-takes-over.md)
- [An accepted loss turns to the history that was given up](word-turns-to-given-up-history.md)
- [A write that only an abandoned recovery had committed was erased](write-of-an-abandoned-recovery.md)

## Request IDs

**Open**

- [A head's fast clock kept a name for a day](fast-clock-keeps-names.md)
- [An import barred a name that release 0.7.0 had freed](import-bars-a-name-that-was-freed.md)
- [An update paid a second guest after an incomplete check](incomplete-check-pays-twice.md)

**Fixed with a limit**

- [An undated call's trace freed another use, or barred its name for good](undated-trace-has-no-end.md)

**Fixed**

- [A copy shortened its neighbours' window](a-copy-shortened-its-neighbours-window.md)
- [A call applied after a resolve had said that none could](call-passes-resolve.md)
- [A copied mark replaced the fence of its copied ID](copied-mark-replaces-fence.md)
- [The copy that a refill advises lacked the IDs](copy-after-refill-lacks-ids.md)
- [A copy was silent about an ID with another outcome](copy-keeps-early-refusal.md)
- [The copy of a partition lacked its expiring IDs](copy-lacks-expiring-ids.md)
- [A partition's copy ran expired IDs again, in a longer window](copy-runs-expired-ids.md)
- [After a harmless recovery, a shard that was down stopped all updates](down-shard-stops-all-updates.md)
- [An ID that had ended still replayed](ended-id-swallows-call.md)
- [A head without clocks replays a name that has ended](ended-name-replays-without-clocks.md)
- [An erasure dropped a remnant that was for good](erasure-lowers-a-remnant.md)
- [After an export and an import, payments applied twice](export-drops-ids.md)
- [A call from exactly a minute ahead ran again after an erasure](fast-call-runs-after-an-erasure.md)
- [A fast clock emptied the check after a loss](fast-clock-empties-the-check.md)
- [A fast head that nobody outvoted barred trades for a day](fast-head-dates-a-gap.md)
- [Eight chosen bytes hid a part of a body from its fingerprint](fingerprint-blind.md)
- [A first attempt came back as a replay](first-attempt-replay.md)
- [In a freeze, a repeat past its ID's deadline got no replay](freeze-refuses-replay.md)
- [The fences after a loss miss some calls, and bar others](gaps-in-the-fences-after-a-loss.md)
- [A guest ran a call whose trace it had dropped](guest-forgets-a-trace-unnoticed.md)
- [`half-applied` cleared commits from before a restore](half-applied-clears-restored-cluster.md)
- [`half-applied` missed commits that the end of a torn restore had split](half-applied-misses-torn-restore.md)
- [A late erasure took a later refusal](late-erasure-takes-later-refusal.md)
- [After the loss of its home, a retry credited a guest twice](lost-home-retry-credits-twice.md)
- [Three ways past the mark of an ID](marks-lose-a-time.md)
- [After a merge, a name was barred until the source's ID would have ended](merged-mark-bars-name.md)
- [A partition's restore dropped IDs that had to stay](partition-restore-drops-kept-id.md)
- [A past leap of the clocks barred trades after a harmless recovery](past-leap-bars-trades.md)
- [Behind a proxy, an offered beginning made a call pay twice](proxy-passes-on-an-offer.md)
- [A refusal behind a forgotten ID was lost](refusal-behind-a-forgotten-id.md)
- [A delayed repeat applied again once its ID had ended](repeat-outlives-its-id.md)
- [A repeat that asks for a longer life outlasted the mark](repeat-with-a-longer-life.md)
- [A call from a fast clock got a replay, and then applied](replay-ahead-outlives-erasure.md)
- [After a forced recovery, a partition's restore kept an undone ID](rerun-after-loss-keeps-undone-id.md)
- [After the loss of its home, a resolve cancelled a commit whose guest was paid](resolve-after-loss-says-cancelled.md)
- [A resolve did not settle a name that was used again](resolve-leaves-reused-name-open.md)
- [Resolve called every ID with an end invalid](resolve-of-an-id-that-ends.md)
- [A restore dropped or denied the ID of a commit that was in force](restore-misjudges-ids-in-force.md)
- [A payment was lost after a restore of a partition was undone twice](restored-id-outlives-its-keys.md)
- [A retry got the outcome of a later call](retry-gets-later-outcome.md)
- [The advised retry of a kept ID paid twice](retry-loses-its-beginning.md)
- [Expiring IDs of one millisecond stalled a node](same-millisecond-ids.md)
- [One Txn applied twice](same-txn-pays-twice.md)
- [A slow member let calls pass the check after a loss](slow-member-skips-the-check.md)
- [An ID that a frozen cluster called too old ran after the cut-over](too-old-during-freeze.md)
- [An ID that was answered as too old ran after a failover](too-old-then-runs.md)
- [An undated retry ran again an hour after its ID was erased](undated-retry-after-an-erasure.md)
- [A JSON retry without a time applied again once its ID had ended](undated-retry-after-the-end.md)
- [An attempt from before a partition's restore ran again](undone-call-runs-again.md)
- [An undone payment still answered that it was applied](undone-id-answers-applied.md)
- [A second restore listed what the first had undone](undone-twice.md)
- [After the loss of its home, a commit ran again where no guest had a trace](update-commits-again-after-loss.md)
- [An upgrade barred a name that release 0.8.0 had committed undated](upgrade-bars-an-undated-name.md)
- [`half-applied` called whole commits split](whole-commits-called-split.md)
- [A node's wrong clock made sound calls invalid](wrong-clock-makes-calls-invalid.md)

## Resharding

**Fixed with a limit**

- [A reshard whose copy did not fit never ended](reshard-copies-for-ever.md)

**Fixed**

- [A busy shard on slow disks ignored moves and surveys](busy-shard-ignores-moves.md)
- [A source that went down amid a copy blocked all other moves](down-source-blocks-other-moves.md)
- [A freeze reported success while added shards took writes](freeze-misses-added-shards.md)
- [Kept rows block `open-lost-ranges`, even if there are none](kept-rows-block-lost-ranges.md)
- [A mistyped reshard left the nodes over their memory for good](mistyped-reshard-passes-memory.md)
- [A move that ended without the service stopped trades between partitions](move-without-service-stops-trades.md)
- [`reshard` blamed the level when the service was lost](reshard-blames-the-level.md)
- [A reshard filled a shard that isolated a partition](reshard-fills-isolated-shard.md)
- [A move was refused for a restore that had finished](reshard-refuses-by-a-stale-report.md)
- [Surveys kept a source from taking its range back](surveys-starve-a-reclaim.md)
- [Two heads issued the same versions behind a step of a move](versions-repeat-behind-a-move.md)

## Security

**Open**

- [A crowd at a full port kept servers out](crowd-keeps-servers-out.md)

**Fixed with a limit**

- [With the feed off, an admin could read erased values](erased-data-in-parts.md)
- [A kill lost the audit's line of a call that had been answered](kill-loses-audit-line.md)

**Fixed**

- [A web page could write to an insecure port](browser-guard.md)
- [A snapshot's cursor had the name of another game's partition](cursor-names-other-partition.md)
- [Damage to a connection's first bytes turns its checksums off](damaged-offer-turns-checks-off.md)
- [An open connection outlasted its certificate](expired-certificate-keeps-writing.md)
- [A partition's cursor passed what its certificate could not read](feed-cursor-skips-denied-partition.md)
- [One host's consumers of the feed kept every place](feed-pollers-keep-every-place.md)
- [A host's name made every caller pass as a server](host-name-passes-as-server.md)
- [Forgetting and importing IDs left no line in the audit](id-edits-not-audited.md)
- [Later headers in HTTP/2 had no time limit](later-headers-in-http2.md)
- [One client could take every place for clients](one-client-takes-every-place.md)
- [An outcome told what a commit had found in other partitions](outcome-beyond-a-certificate.md)
- [A certificate for `game-a` reached `game-ab/1`](prefix-grants-other-game.md)
- [A session took calls for half a second after its certificate had ended](session-past-its-certificate.md)

## Several partitions

**Open**

- [A recovered home freed the guest of a use that it had lost](home-frees-the-guest-of-a-lost-use.md)

**Not changed**

- [Many commits over several partitions end as unknown on slow disks (no bug)](unknown-on-slow-disks.md)

**Fixed**

- [Two chains with no link between them could not trade](chains-without-a-link.md)
- [A check was trusted in a cluster whose guests it had not read](check-is-trusted-elsewhere.md)
- [A Commit that overtook another was dropped, and an auction house stood still](commits-out-of-order.md)
- [A tail that was cut off from another chain lost every letter](cut-tail-keeps-letters.md)
- [A dead link between two chains stopped their trades](dead-link-between-heads.md)
- [A guest that was down made a key of a sound shard unwritable](down-guest-blocks-sound-keys.md)
- [A guest that was down stopped a Go client's other calls to the home](down-guest-fills-client.md)
- [Calls that waited for a guest stopped a whole gRPC stream](down-guest-stops-stream.md)
- [Large holds of a home that was down kept all large parts out of a shard](down-home-bars-large-parts.md)
- [A shard with no data kept the hold of a read for good](empty-shard-keeps-read-hold.md)
- [A guest's key with a past deadline makes other keys vanish](guest-expiry-deletes-other-keys.md)
- [A limit on a size hid a failed guard](guest-limit-hides-conflict.md)
- [Calls with many ranges in a guest stopped its shard](guest-ranges-stop-shard.md)
- [`half-applied` missed split commits whose name was used twice](half-applied-misses-reused-names.md)
- [A head that was cut off from another chain stopped their trades](head-cut-from-another-chain.md)
- [Slow reads starved all writes to a guest's key](long-reads-starve-guest-key.md)
- [Repeated votes jammed the links between two chains](repeated-votes-jam-links.md)
- [Repeated letters filled a slow chain faster than it committed](repeats-outrun-a-slow-chain.md)
- [A valid read over several partitions was refused as too large](scans-leave-no-room-for-gets.md)
- [A read timed out if a slow guest had a long reply](slow-guest-second-round.md)
- [A read over two busy guests ran out of time](two-busy-guests-time-out.md)
- [Updates of one key in a guest collapsed](updates-on-guest-key-collapse.md)

## Storage

**Open**

- [A small file's damaged inode keeps the whole node down](bad-inode-of-small-file-ends-node.md)

**Fixed with a limit**

- [One file's damaged inode kept the whole node down](bad-inode-ends-node.md)

**Fixed**

- [An audit could condemn a sound database](audit-meets-flush.md)
- [Busy shards were all flushed at once, every 40 s](busy-shards-flushed-as-idle.md)
- [Checksums and cuts of all shards could use up a node's open files](checkpoints-use-up-open-files.md)
- [A backlog of cold calls went to the disk again and again](cold-calls-go-round-and-round.md)
- [A table that was cut short ended the node](cut-table-exits.md)
- [A deleted key's name stayed on disk until its deadline](deleted-names-in-the-index.md)
- [A sync that failed for want of space was repeated for ever](failed-sync-hangs.md)
- [One flipped bit in a save dropped all later writes of its shard](flipped-bit-drops-later-writes.md)
- [A node acknowledged writes into a folder that was gone](folder-removed.md)
- [A flipped newline kept a node from starting](identity-newline.md)
- [A lifetime began before its call was sent](lifetime-from-a-stale-clock.md)
- [Dead segments were written over under another hard link](linked-segment-overwritten.md)
- [A lost list of databases condemned a stand-in](list-condemns-stand-in.md)
- [A missing dead segment ended the node](missing-segment-exits.md)
- [A read error that had passed marked a joiner's database as damaged](passing-read-error-condemns-joiner.md)
- [A node made its removed folder anew, and then could not start](removed-folder-made-anew.md)
- [After one run as root, a verify ended all nodes](root-files-end-nodes.md)
- [Saves failed on disks that kept stalling](saves-fail-on-slow-disk.md)
- [Tables that overlapped only their neighbours stopped a shard's writes for good](staggered-tables-stop-writes.md)

## Tests

**Not changed**

- [The simulator called the alarm of a folder without memos false](seed-blames-an-honest-alarm.md)

**Fixed**

- [A test of stalled batches overloaded its gateway](batch-test-overloads-gateway.md)
- [The promise checker took every copy of a shard away, and missed its keys](checker-rolls-back-every-copy.md)
- [A test could not copy a running node's folder](copy-test-meets-rename.md)
- [The scenario `disk-full` took a replay for a refused write's effect](disk-full-check-takes-a-replay-for-an-effect.md)
- [A test of erasing found its key in memory](erase-test-finds-its-key-in-memory.md)
- [The test of expired calls failed on a crowded machine](expired-calls-test-needs-speed.md)
- [A test's disks were full for only a moment](full-disk-test-races-with-the-log.md)
- [A test of the cut failed on a head that was not ready](hold-test-meets-start.md)
- [Two seeds answered a write that a recovery had lost](late-answer-seeds.md)
- [The check of limits failed when a chain changed under it](limits-check-needs-a-calm-cluster.md)
- [The simulator's node forgot that it had erased a copy](model-forgets-erase-report.md)
- [The store's model test waited for ever for memory that it held itself](model-test-forgets-other-owner.md)
- [A note tore a line of the list that the promise checker read](note-tears-the-checkers-list.md)
- [Twelve of a million seeds failed](open-seeds.md)
- [A scenario failed now and then, for a line that was never written](power-off-line-lost.md)
- [`rack-flap` gave up on a rebuild, on a machine that was starved of CPU](rack-flap-starved.md)
- [A test of the rebuild failed during an election](rebuild-test-meets-election.md)
- [The check of restores asked for a time after the archive's end](restore-check-passes-the-archive.md)
- [Tests of small disks raced with their nodes](room-tests-race.md)
- [The scripts' test across changes of head failed while its own pause lasted](scripts-test-ignores-its-pause.md)
- [A simulated node logs an entry above its folder's level](simulated-node-stores-no-level.md)
- [Two checks of the simulator blamed sound runs](simulator-blames-sound-runs.md)
- [`promisecheck --steps` waited for a commit in a frozen cluster](step-faults-in-a-freeze.md)
- [A test of surveys raced with the database's own](survey-test-has-two-surveyors.md)
- [The simulator refused a commit that a tail noticed late](tail-commits-after-forced-recovery.md)
- [Tests could wait for ever for their turns](tests-wait-for-their-own-turns.md)

## The change feed

**Fixed**

- ["Caught up" lacked a guest's part whose range had just moved](caught-up-lacks-moved-part.md)
- [A shard that was down kept all others from new settings of the feed](down-shard-blocks-feed-settings.md)
- [A cursor file lagged far behind a slow reader](feed-cursor-file-lags.md)
- [A head that was cut off said for good that the feed was quiet](feed-cut-off-head.md)
- [The feed dropped the live values of a range that had moved](feed-drops-moved-values.md)
- [The feed dropped replaced values early](feed-drops-replaced-values-early.md)
- [An empty batch lacked a commit that had been acknowledged](feed-empty-batch-while-behind.md)
- [The feed mishandled three extremes](feed-extremes.md)
- [A feed from a time began with an earlier transaction](feed-from-time-gives-earlier.md)
- [With one early commit over two partitions, the feed ignored `--keep`](feed-ignores-keep-beside-early-parts.md)
- [The feed had caught up without a guest's part](feed-lacks-guest-part.md)
- [The feed could not follow a range through some moves](feed-loses-its-way-after-moves.md)
- [No archive could begin after a cancelled reshard](feed-off-in-added-shards.md)
- [On a busy cluster the oldest start was always too old](feed-oldest-too-old.md)
- [Pages of the feed left some shards out](feed-pages-starve-shards.md)
- [The feed had transactions that nobody had committed](feed-phantom-transactions.md)
- [Setting the feed undid other settings, and dropped the kept parts](feed-settings-overwrite-each-other.md)
- [A start of the feed failed for good after some series of moves](feed-start-after-moves.md)
- [The feed waited on connections that a firewall had forgotten](feed-waits-on-dead-connections.md)
- [Each page of the feed waited 2 s for a shard that was down](pages-wait-for-down-shard.md)
- [A slow shard was in no page of the feed](slow-shard-starves-in-pages.md)

## The gateway

**Open**

- [Saves on a slow link gave way](slow-link-saves-give-way.md)
- [A few stalled saves held up sound shards' calls](stalled-saves-keep-the-overdraft.md)

**Fixed**

- [A sound shard's slow answers hid a stalled shard's reads](answers-hide-a-stall.md)
- [A batch of reads kept the overdraft while one of its shards stalled](batch-of-reads-keeps-the-overdraft.md)
- [A batch without room was unknown, and resolves overfilled a reply](batch-outcome-and-reply.md)
- [A batch's reply passed 16 MiB](batch-reply.md)
- [One dead link made a node fail all JSON writes for a shard](dead-link-ends-forwarding.md)
- [Gateways guessed their detour for half a minute](detour-is-guessed.md)
- [A gateway that was short of memory forgot calls](gateway-forgets-calls.md)
- [An idle node refused most gzipped saves](gzip.md)
- [One held partition closed a gateway to its shard's others](held-partition-closes-gateway.md)
- [Bad JSON was applied, without its floor](json-bad-number.md)
- [A legal gRPC call of 4 MiB was refused on a node of 256 MiB](large-grpc-call-refused.md)
- [A paused gRPC client stopped all others' large calls](paused-grpc-client.md)
- [Behind a proxy that retries, an applied write came back as retryable](proxy-retry.md)
- [A stream's read of a sound shard gave way after it had waited for memory](read-waiting-for-memory-gives-way.md)
- [A link that a firewall rejected got no detour](rejected-link-gets-no-detour.md)
- [Short time-outs hid a stall from the gateway](short-timeouts-hide-stall.md)
- [Calls to stalled shards filled the port's memory](stalled-calls-fill-the-port.md)
- [One stalled shard held up all others on a stream](stalled-shard-in-gateway.md)
- [JSON calls ended with a status that the manual lacks](status-504.md)
- [A stream of small calls was refused beside large ones](stream-refused-beside-large-calls.md)
- [Three time limits did not hold](time-limits.md)

## Upgrades

**Fixed with a limit**

- [A node that release 0.2.0 took for destroyed dropped its writes after the upgrade](old-destroyed-raises-no-alarm.md)
- [Folders of release 0.2.0 could not rebuild the service without the last shard](old-folders-lack-last-shard.md)
- [Copies that release 0.2.0 left out were erased after the upgrade](old-loss-erases-copy.md)
- [A standby at level 1 went on in a round whose entries were written anew](standby-resumes-rewritten-round.md)

**Not changed**

- [In an upgrade, a node keeps the copies of chains that it has left](canary-keeps-dropped-copies.md)
- [A failing update of the old TypeScript client is too old under a name that has ended (open)](old-typescript-update-too-old.md)

**Fixed**

- [A backup had the command's format, not the nodes'](backup-format-follows-command.md)
- [A node that had tried a new release could not go back](canary-cannot-return.md)
- [An older program could fetch a copy of a new level](copy-above-the-folders-level.md)
- [A deadline in an entry of level 0](deadline-at-level-0.md)
- [A deposed head could send an entry of a new level to an older program](deposed-head-uses-new-level.md)
- [An ID that was forgotten at level 1 applied again after an import](export-loses-level-1-marks.md)
- [A home sent a Prepare of level 2 to a guest of 0.6.0](fenced-prepare-at-level-1.md)
- [In an upgrade, `half-applied` misjudged a restored partition](half-applied-trusts-old-heads.md)
- [Editing an ID could stop a head as the level rose](id-edit-as-level-rises.md)
- [A cluster of level 1 took marks that it does not heed](level-1-ignores-marks.md)
- [At level 1 a cluster refused its own export](level-1-refuses-own-export.md)
- [Below level 2, a replay that staged nothing resumed by its count](level-1-replay-resumes-by-count.md)
- [A cluster of level 1 took holds and traces of level 2](level-1-takes-holds-of-level-2.md)
- [A new disk is refused as a folder of an old release](new-disk-taken-for-old-release.md)
- [During an upgrade, sound calls were called malformed](old-head-names-no-level.md)
- [The new command could not restore into nodes of release 0.6.0](old-heads-refuse-earliest-call.md)
- [A standby of 0.6.0 took an archive of level 2](old-standby-takes-level-2-archive.md)
- [A part that was held across the upgrade had no trace](part-held-across-the-upgrade.md)
- [After a restart, a split cut off a client of 0.5.0](restart-forgets-old-client.md)
- [A restore into 0.5.0 broke the IDs of commits over several partitions](restore-to-level-0-breaks-spanning-ids.md)
- [An ID that release 0.4.0 called too old ran after a cut-over](too-old-before-an-upgrade.md)
- [A node of 0.5.0 refused every named ID from TypeScript](typescript-named-id-in-upgrade.md)
- [Versions can go back in a cluster that release 0.4.0 had rebuilt](upgrade-eats-version-gap.md)
- [`catena upgrade` ended before the shards were at the new level](upgrade-ends-before-the-replicas-have-it.md)
- [In a rolling upgrade no command could finish a partition's restore](upgrade-strands-closed-partition.md)
