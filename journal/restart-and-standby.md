# A restart that may follow a promotion

## The problem

A model tester cut the power of a cluster, promoted its standby with `--accept-loss`, and sold a sword there. The old cluster then booted and sold the same sword. Its archiver usually had it cede within 0.3 s, which was too late in five runs of six. Without the archiver it sold on for good.

Only the archive shows a promotion that could not reach the old cluster, and only the archiver can read the archive. So the cluster has to wait for the archiver. The questions were which clusters wait, what waits, and what counts as an answer. The options were judged on paper, and only the chosen ones were built.

## Which clusters wait

| Option | Verdict |
|---|---|
| Every cluster with an archive | The safest, and it needs no new state. But a dead archiver or a bucket's outage would turn each power cut into an outage, for clusters that have no standby |
| The standby leaves a file in the archive, and the archiver passes that on | A standby may have only the right to read. And the news takes two hops, so the standby could not tell when it is covered |
| The standby tells the old cluster's membership service | Chosen. `promote` needs the same addresses and certificate, and the answer says that the service has stored it |

The standby's command tries once before it says that it follows, and then every 10 s. It warns while it fails.

## What waits

| Option | Verdict |
|---|---|
| A lease from the archiver | It would also cover a cluster that is only cut off. But every call would then depend on the bucket and on a clock |
| A new kind of access in each shard | Exports would work during the wait. But it needs a record, a rule for reads, and a way to set it before the first write |
| Every shard, after a restart of the whole service | Chains run without the service, so this stops healthy ones. It also misses nodes that all restart while one member stays up |
| A sealed shard none of whose members kept running | Chosen. Such a shard serves nothing until the service orders an assembly, so the wait is one condition before that order, and nodes need no code |

The wait is the last step of a recovery. So the status first names any absent nodes, and an answer is asked for only when it would open the shard.

## What counts as an answer

A read of the archive proves little, since a promotion may be about to close it. So the archiver **adds an entry**, which a promotion either sees and refuses for, or has taken first. It then names the version of the map that it had before that entry. The leader counts only a version from the wait's beginning or later. A node's new run raises the version, so a word that was delayed across another restart is void. The words are not replicated, and a new leader asks again.

**A wrong guess** was that this sufficed. An archiver can be paused between its entry and its word. A promotion then sees a silent archive and shards that do not answer, and the late word opens them. So `promote` now also gives the cession to the service, if it reaches that. What remains is a service that runs and cannot be reached, which is the cluster that is cut off.

An archiver that finds the archive closed uses the same call. The shards then open as ceded, so the writes that the standby lacks can be exported.

## The list of archives

It is in the service's state, from level 4 on.

| Event | Its fate |
|---|---|
| Moves, backups, restores, exports and the feed | They do not have it. A restored cluster has no standby |
| A rebuild of a halted service | It is kept |
| A rebuild on empty members | It is lost, until a standby's command tells it again |
| `thaw --without-archiver`, `thaw --take-back` | It is emptied, until a standby's command tells it again |
| `feed --release` | That archive leaves it |

Nothing leaves it by age, since a standby whose command is down can still be promoted.

## What it costs

- After a stop of a whole chain, the shard opens only with the archiver's next entry. Three nodes with four shards booted in memory, together with their archiver, five times each way. The first write came after 0.22 to 0.60 s without a standby. With one it came after 1.2 to 1.3 s, and once after 0.24 s. In eight boots without an archiver no write passed in 10 s, and one did within 0.16 s of its start.
- If the archiver or its store is down then, the shard stays closed until an operator acts. The alert for unavailable shards fires, and the status names the command.
- With `--replicas 1`, one node's restart is the stop of whole chains. With more, it costs nothing, and nor does a restart of any members.
- A standby that was given up leaves its archive on the list. `catena feed` shows that.
- No backup or export can be taken during the wait.

## What is left

The old cluster still serves until its archiver finds the archive closed, in a shard one of whose nodes kept running. It also does if it never heard of the standby, as one that was made after the disaster, or has forgotten it. `promote --without-archive` leaves the archive open, so an archiver that reaches it lets the cluster serve. A drill depends on that.
