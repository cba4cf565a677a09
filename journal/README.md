# The journal

Each entry is one design decision: the problem, the options with their numbers, and what failed. An entry tells how things stood when it was written, and one that is marked *Superseded* names what replaced it. [The manual](../docs/README.md) says how they stand now.

Models wrote the entries, and every tester, reviewer, reader and fixer in them is a model too. *Kestrel* is the game whose load Catena is sized for, and `catena bench kestrel` imitates it.

Each bug has a short file, and [their index](bugs/README.md) lists them by area and state.

## Start here

| Entry | Subject |
|---|---|
| [chain-protocol](chain-protocol.md) | The choices that chain replication leaves open |
| [commit-path](commit-path.md) | The way of a write through a node, and what each step costs. *Superseded in part* |
| [one-way-into-the-log](one-way-into-the-log.md) | Why every entry comes from the executor, as tagged records |
| [request-ids](request-ids.md) | How a retry finds its outcome |
| [write-back-tables](write-back-tables.md) | Tables in memory, in the place of Pebble's memtable |
| [membership-service](membership-service.md) | How the service survives its own disks, and how maps spread |
| [simulator](simulator.md) | How rare orders of faults are found. *Superseded in part* |

## What callers can do

| Entry | Subject |
|---|---|
| [client](client.md) | The Go client and the gateway |
| [typescript-client](typescript-client.md) | The client for Node.js |
| [python-client](python-client.md) | The client for Python |
| [python-tunnel](python-tunnel.md) | Why the Python client makes its own connections |
| [csharp-client](csharp-client.md) | The client for .NET |
| [kubernetes](kubernetes.md) | Manifests, and a probe that paces updates |
| [ranks-and-indexes](ranks-and-indexes.md) | A tree of counters, and entries beside their records |
| [batches](batches.md) | Batches and streams for other languages |
| [reads](reads.md) | Confirmed reads against leases |
| [scans](scans.md) | Scans that cost what they return |
| [consistent-scans](consistent-scans.md) | A consistent scan in linear time. *Superseded in part* |
| [small-operations](small-operations.md) | Reverse scans, counts, gets in a commit, and peeks |
| [several-partitions](several-partitions.md) | The protocol of calls over several partitions |
| [cheaper-holds](cheaper-holds.md) | What a crossing trade costs, and how a call passes a held credit |
| [several-partitions-for-users](several-partitions-for-users.md) | Calls over several partitions, as callers see them |
| [whole-pages-and-other-languages](whole-pages-and-other-languages.md) | Why a page that is cut short is an error, and how the schema compiles in Java and C# |
| [one-fence](one-fence.md) | One pure function decides whether a call runs, replays or is refused |
| [expiry](expiry.md) | Keys that expire |
| [named-ids](named-ids.md) | Named IDs that end. *Superseded in part* |
| [change-feed](change-feed.md) | The change feed |
| [ordinary-mistakes](ordinary-mistakes.md) | Slips in game code that used to corrupt an economy |
| [seeds](seeds.md) | Which cluster a list of addresses leads to |
| [dns](dns.md) | Slow look-ups and the limits on dials |
| [compressed-replies](compressed-replies.md) | Compressing only the replies that shrink |
| [security](security.md) | Mutual TLS and the gateway's limits |
| [access-by-partition](access-by-partition.md) | Certificates for some partitions, and the audit |

## Speed

| Entry | Subject |
|---|---|
| [baseline](baseline.md) | The first build that ran trades. *Superseded* |
| [bench](bench.md) | The load generator |
| [kestrel-shape](kestrel-shape.md) | A benchmark with saves and logins |
| [rounds](rounds.md) | Working in clocked rounds |
| [forwarding](forwarding.md) | Forwarding before the sync, or after it |
| [seats](seats.md) | Why a busy node pins its loops to cores |
| [stalls](stalls.md) | What decides the p99 under a crowd: the load, collections and drafts |
| [parking](parking.md) | What a busy node's loops waited for, and the wide cluster against 0.5.0 |
| [wide-clusters](wide-clusters.md) | Many nodes, many clients and TLS: the order of a round, and its period |
| [crowds](crowds.md) | Why a storm of connections fed itself, and what a call costs with 1,000 clients |
| [lone-calls](lone-calls.md) | What a lone call costs a node and the load, and 5,000 clients |
| [speed-after-0.8.0](speed-after-0.8.0.md) | The crowd's score with datagrams, its other costs, what testers found, and what is open |
| [where-a-crowds-time-goes](where-a-crowds-time-goes.md) | The table of a crowd on one machine, before and after datagrams |
| [datagrams](datagrams.md) | Small calls in sealed datagrams: the session, and the node |
| [calls-in-datagrams](calls-in-datagrams.md) | The same in the client: when it checks for a loss, and what the load costs |
| [the-tail-sends](the-tail-sends.md) | Answers and votes that leave from the tail |
| [pace-of-a-crowd](pace-of-a-crowd.md) | The period by the load, what a crowd's slowest calls wait for, and why reads get no common confirmation |
| [bytes-to-files](bytes-to-files.md) | Blocks in brief steps, and why the log has no AIO |
| [small-steps](small-steps.md) | The store's cost in small batches, and a node's garbage |
| [cost-of-saves](cost-of-saves.md) | What saves and the streams between nodes cost: five trials, none kept |
| [cache-misses](cache-misses.md) | Cache misses and threads |
| [store-cpu](store-cpu.md) | The store's CPU |
| [node-log](node-log.md) | One log for all of a node's shards |
| [large-values](large-values.md) | Keeping large values out of merges |
| [write-once](write-once.md) | Writing a save once |
| [saves-ahead](saves-ahead.md) | Sending saves ahead of their commit. *Superseded* |
| [one-lane](one-lane.md) | What the slowest trades wait for: the disk's queue, discards and garbage |
| [two-rounds](two-rounds.md) | Two rounds of the log in flight, and the period of a busy node |
| [garbage](garbage.md) | Why three busy nodes collected garbage ever more often, and what else limits them |
| [waves](waves.md) | When everybody saves at once |
| [cold-data](cold-data.md) | Data far larger than memory |
| [thirty-times-the-memory](thirty-times-the-memory.md) | One node whose data is thirty times its memory: files, places and the census of packs |
| [background-work](background-work.md) | Pacing flushes and merges, and spare files |
| [ingestion-gap](ingestion-gap.md) | One state for all readers during a flush |
| [beside-foundationdb](beside-foundationdb.md) | The same trade on FoundationDB |
| [figures-of-0.6.0](figures-of-0.6.0.md) | All runs that the manual gave for that release |
| [earlier-figures](earlier-figures.md) | Runs of earlier builds. *Superseded* |
| [unrepeated-runs](unrepeated-runs.md) | The peers, cold data and other cases, as earlier releases ran them. *Superseded* |

## Limits of a node

| Entry | Subject |
|---|---|
| [memory](memory.md) | Memory under overload. *Superseded in part* |
| [ledger](ledger.md) | One ledger for memory. *Superseded in part* |
| [overload](overload.md) | What an overloaded head does first |
| [fair-shares](fair-shares.md) | A busy partition beside a quiet one |
| [slow-calls](slow-calls.md) | A line in the log for a slow call, at little cost to the others |
| [open-files](open-files.md) | Sharing out open files |
| [index-of-deadlines](index-of-deadlines.md) | Keeping that index at the size of its live items |
| [disk-space](disk-space.md) | Running out of disk space |
| [space-back](space-back.md) | Getting deleted data's space back |

## Failures

| Entry | Subject |
|---|---|
| [failure-detector](failure-detector.md) | Fast eviction against false evictions |
| [slow-nodes](slow-nodes.md) | Nodes that are slow but alive |
| [floods](floods.md) | A weak node in a flood, against a faulty one |
| [full-cores](full-cores.md) | Machines that their load fills, and `catena wait` among thousands of nodes |
| [weak-machines](weak-machines.md) | A rack's restart beside machines that are full already |
| [slow-racks](slow-racks.md) | A rack that is slow as a whole, and weak machines among noisy ones |
| [failover](failover.md) | Where a failover's time goes |
| [quick-return](quick-return.md) | A node's quick return, and quick copies |
| [stand-ins](stand-ins.md) | Stand-ins against riding out a stall |
| [stalled-databases](stalled-databases.md) | A stalled database must not stop a shard |
| [starved-leader](starved-leader.md) | A failover when the leader has no CPU |
| [large-failover](large-failover.md) | Why clients waited twice as long as the service took |
| [two-racks](two-racks.md) | Why a chain needs two racks |
| [names](names.md) | Clones, and who holds a name |
| [damaged-files](damaged-files.md) | What proves a loss |
| [late-nodes](late-nodes.md) | A late node is not a failed one. *Superseded in part* |
| [forced-recoveries](forced-recoveries.md) | One rule for every forced recovery |
| [traces-go-home](traces-go-home.md) | After a forced recovery, a home learns what its guests applied. *Superseded in part* |
| [clocks-and-traces](clocks-and-traces.md) | Wrong clocks in the check, and traces of undated calls |
| [one-history-after-a-restart](one-history-after-a-restart.md) | What a restarted or rebuilt service waits for, and why an operator's word lapses |
| [checked-bytes](checked-bytes.md) | Checksums on the wire and along the chain |
| [read-errors-that-pass](read-errors-that-pass.md) | Why a failed read leaves no verdict, and how a later start takes the data up |
| [discard](discard.md) | Erasing a kept copy safely |
| [dark-members](dark-members.md) | Restarting the service without some members |
| [membership-rebuild](membership-rebuild.md) | Rebuilding the service from the nodes |
| [limits-without-evidence](limits-without-evidence.md) | Losses that nothing can detect |
| [failure-runs](failure-runs.md) | Runs of the fault scenarios. *Superseded* |

## Large clusters

| Entry | Subject |
|---|---|
| [placement](placement.md) | Which nodes get a shard. *Superseded in part* |
| [even-machines](even-machines.md) | Placing shards by bytes and calls |
| [ownership](ownership.md) | Which shard has a partition |
| [moving-ranges](moving-ranges.md) | How a range goes from one shard to another |
| [partitions](partitions.md) | Finding large and hot partitions |
| [signs-of-life](signs-of-life.md) | Fewer heartbeats and links |
| [sparse-streams](sparse-streams.md) | What a call costs as a cluster grows, and gathering calls that are late anyway |
| [twelve-machines](twelve-machines.md) | Twelve separate machines. *Superseded in part* |
| [scale](scale.md) | What broke at each size |
| [scale-runs](scale-runs.md) | The large runs, against their targets |
| [separate-machines](separate-machines.md) | Level 3 on separate machines: power cuts, lossy links and the full size |
| [where-the-time-goes](where-the-time-goes.md) | The main job on 120 machines: its limits, its shares of time, and its slowest machines |

## Operating

| Entry | Subject |
|---|---|
| [limits-of-space-and-memory](limits-of-space-and-memory.md) | What is left of the guards, full disks and small nodes. *Superseded in part* |
| [life-of-an-id](life-of-an-id.md) | The fence that an ID leaves, however it goes. *Superseded in part* |
| [partition-lock](partition-lock.md) | How a shard decides each step of a partition's restore |
| [unnamed-racks-and-removed-nodes](unnamed-racks-and-removed-nodes.md) | Two defaults that stay |
| [backup](backup.md) | Backup and restore. *Superseded in part* |
| [backups-in-pieces](backups-in-pieces.md) | Backups that outlast restarts, and that the nodes write to a store |
| [times-in-order](times-in-order.md) | Which clock gives a commit its time, so that a restore to any time is a past state |
| [archive](archive.md) | Continuous backup, restore to a time or of one partition, and the standby. *Superseded in part* |
| [ceding-and-backlog](ceding-and-backlog.md) | Why a promotion writes into the old cluster's logs, and why an archive's backlog is held |
| [import-claims](import-claims.md) | Where an export may go, and how an import knows what it has stored |
| [restart-and-standby](restart-and-standby.md) | Why a cluster with a standby waits for its archiver after a power cut |
| [refills-and-imports](refills-and-imports.md) | What a refill, an import and a copy must bring |
| [a-loss-in-a-whole-export](a-loss-in-a-whole-export.md) | Why a whole export's loss goes to every shard. *Superseded* |
| [check-before-the-first-change](check-before-the-first-change.md) | When a promotion closes, which commands are too old, and what an import refuses |
| [import](import.md) | An import that replaces nothing |
| [freeze](freeze.md) | Stopping a cluster's writes |
| [retiring](retiring.md) | Retiring a cluster |
| [rolling-restart](rolling-restart.md) | The longest wait in a rolling restart |
| [releases](releases.md) | Keeping releases from mixing by accident. *Superseded in part* |
| [release-notes](release-notes.md) | Every change and format of each release |
| [levels](levels.md) | Upgrading node by node |
| [settings](settings.md) | Settings that were misread in silence |
| [watching](watching.md) | The status page and the metrics |
| [the-manual](the-manual.md) | Rewriting the manual for newcomers, and what keeps it true |

## Testing

| Entry | Subject |
|---|---|
| [bugs-after-0.8.0](bugs-after-0.8.0.md) | The first fixes after 0.8.0: what testers found, the checks, and what is open |
| [steady-ci](steady-ci.md) | Patient clusters, turns, pinned tools, and what each run of CI showed |
| [poison](poison.md) | Spoiling memory that is given back |
| [owners-and-payers](owners-and-payers.md) | How the promise checker combines all features and records through a loss, and which check catches each planted fault |
| [drawing-all-pairs](drawing-all-pairs.md) | Why the simulator draws each property of a call by itself |
| [checks-of-level-3](checks-of-level-3.md) | The last checks: the record under faults, the upgrade, planted faults, and three seeds that fail |
| [closing-the-known-losses](closing-the-known-losses.md) | The fixes after 0.7.0: what testers found in them, the checks, and the score |
| [work-that-was-lost](work-that-was-lost.md) | What two lost attempts at speed had shown, and a steadier CI |
| [where-features-meet](where-features-meet.md) | The hunt for bugs after 0.6.0: what was checked, and what is open. *Superseded in part* |
| [mixed-run](mixed-run.md) | The promise checker with all features at once, and which check catches each undone fix |
| [simulator-mixes](simulator-mixes.md) | IDs, restores, moves and the feed in the simulator |
| [simulated-store](simulated-store.md) | The real store in the simulator |
| [long-simulation](long-simulation.md) | What 897,750 seeds with the real store found |
| [independent-check](independent-check.md) | A checker written from the documents alone |
| [fault-coverage](fault-coverage.md) | Faults that other stores shipped |
| [storage-records](storage-records.md) | Old records on storage, on real processes |
| [open-bugs-marked](open-bugs-marked.md) | Tests for open bugs. *Superseded in part* |
| [ci-time](ci-time.md) | Where CI's time went, and tests that rested on a calm machine |
| [flaky-tests](flaky-tests.md) | Why tests failed now and then, and how to find such tests |
| [tests-that-fail-now-and-then](tests-that-fail-now-and-then.md) | Delays that make the tests' races likely |
| [no-fence-lifts-a-trace](no-fence-lifts-a-trace.md) | Why a trace ends only by itself or by its use's erasure |
| [a-home-that-has-had-a-loss](a-home-that-has-had-a-loss.md) | Why a recovered shard frees no guest by a guess |
| [bounds-for-every-shard](bounds-for-every-shard.md) | How an import reaches homes that have no rows |
| [ids-after-a-loss](ids-after-a-loss.md) | What the rules for IDs serve, and what a loss does to them. *Superseded in part* |
| [owners](owners.md) | Who finishes each lock, hold and move |
| [review-tests-of-level-3](review-tests-of-level-3.md) | Whether the tests of level 3 are as strict as those of 0.7.0 |
| [review-last-tests-of-level-3](review-last-tests-of-level-3.md) | The same for the last changes, and what is still weaker |
| [changed-tests](changed-tests.md) | Whether the latest changed tests are as strict |
| [review-tests-after-0.8.0](review-tests-after-0.8.0.md) | The same since 0.8.0, and the fixes that had no test |

When a fault test was changed, a model that had not changed it checked that it was still as strict. Those reviews are [client-tests](review-client-tests.md), [dispatch-tests](review-dispatch-tests.md), [final-test-changes](review-final-test-changes.md), [gateway-tests](review-gateway-tests.md), [last-fixes](review-last-fixes.md), [late-test-changes](review-late-test-changes.md), [simulator-checks](review-simulator-checks.md), [storage-tests](review-storage-tests.md), [tests-without-their-fixes](review-tests-without-their-fixes.md), [third-fixes](review-third-fixes.md), [tools-tests](review-tools-tests.md), [wrong-clocks](review-wrong-clocks.md).
