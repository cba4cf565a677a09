# Stopping a cluster's writes

## The problem

A move to a new cluster by backup and restore lost 5,263 of 8,560 acknowledged trades. A backup is one instant, the old cluster went on taking writes after it, and nothing could stop that but killing it, which also stops the backup. The new cluster had the opposite gap: one early write made it refuse the restore, and an early read said that a player had nothing.

## Where the freeze lives

The options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| A flag in the map | A head that is cut off from the service goes on committing, so the command would have to hear from every head anyway. It needs a quorum, and a rebuild would forget it |
| A new epoch that opens only for reads | Safe, but it needs the service too, and touches the protocol and the memos for something that is no fault |
| A pause in each head's memory, as in a cut | A failover or a restart ends it |
| A lease on writing | It trusts clocks, and stops a healthy cluster with its service |
| **An entry in each shard's log** | Chosen |

Whatever keeps an acknowledged write keeps the entry: the log, the database's position record, and snapshots. A new head executes nothing until it has applied all that it inherited, so it needs no rule of its own. The restore already had entries after which the head executes nothing until they are applied, and a replicated origin to keep their effect in, so a freeze is one more of its steps.

A write pays for one test of a flag in memory, and each call for a comparison of the stage. Nothing is added to an entry or a message. The cost was not timed.

The price is that a freeze is not atomic across shards, and cannot be had for a shard that is unavailable. Neither harms a cut-over: each shard's stop is as if its clients had crashed, which work across partitions must bear anyway, and the backup says whether all shards were frozen at its cut.

## Late steps

A thaw that timed out may still be on its way when a later freeze returns. So each step names the number of switches before it, and a replica ignores one with another number. A freeze of a frozen shard therefore commits a step too: returning early would leave the late thaw its turn.

## What a frozen shard still answers

A recorded ID gets its outcome. Refusing those too would be simpler to state, but a caller whose write was in doubt at the freeze could then not learn that it is in the backup. Resolve cancels nothing, since a cancellation after the backup would be missing from the new cluster, where the late write could then apply.

The client ends the call at once, as for a full disk. A freeze lasts minutes, and waiting out each deadline would fill the client's queues and hide the reason. A shard in the middle of a restore used to answer "wrong node", so calls timed out with no hint. It now has a reason of its own.

## A cluster that starts closed

| Option | Why not |
|---|---|
| Freeze the new cluster before the restore | Clients can come first, and reads would find it empty |
| A first entry in each shard | Every way to a first epoch, and to a shard that is made anew, would have to write it |
| **A setting of the cluster: an empty shard is closed** | Chosen |

The settings are in every node's folder, so a rebuild takes this one from there, whatever flags the new members have. The restore's last step opens a shard, with nothing to switch off. A shard that `accept-loss` empties is closed again, which is why `thaw --without-restore` exists.

Status learns the access from the heads' reports, and steers nothing by it.

## What went wrong

- **The first thaw asked every shard before it changed any,** to refuse a cluster that lacks its restore. One unavailable shard after a power-down would so have kept all others frozen. Each shard is now tried once before any is waited for.

## Results

`TestACutOverUnderLoadLosesNoTrade` has 48 traders try both clusters all the time, and kills a head as the freeze begins. In the first run 5,640 trades were applied on the old cluster and 5,089 on the new one, each exactly once, and writes stopped for 0.35 s. With the head's test of the flag taken out, the test fails, since no trader ever leaves the old cluster.

By hand, a folder of the last release opened, froze, and was still frozen after a restart. That release's Go client does not know the reason, and retries until its deadline, with the outcome retryable. A live move of three nodes and a member under 2,000 trades a second had no error, and a longest wait of 58 ms.
