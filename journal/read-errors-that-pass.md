# Read errors that pass

## The problem

A model tester made reads fail with `EIO` for three or four seconds on all three nodes, as shared storage may. No byte was harmed.

- At a start, each node took its log for damaged, salvaged nothing, and deleted the intact files. All acknowledged writes were gone.
- With errors on the drafts alone, the nodes recorded the entries as lost, or dropped an acknowledged last value as a torn end.
- While the nodes ran, every replica counted as damaged until a restart, and the status advised `accept-loss`.

The log had one error for "wrong bytes" and "no bytes". Only the first is knowledge.

## Options

Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| Retry for some seconds | Any longer outage loses the same data |
| Refuse to start until reads work | A bad sector keeps the node down. After a power cut a recovery waits for every member's report, so its shards stay closed too |
| Refuse until the map shows that the chains are open without the node | The same wait after a power cut |
| Call it a bad sector if the blocks around it can be read | Striped storage fails in parts, and comes back |
| Go on without the data, keep it, and take it up at a later start | Chosen |

## The design

A start is the only place that takes data up again. A database already worked that way, since an unreadable block leaves no mark in it. The log now does too.

A running log marks unreadable entries in memory only, and passes over their segment when it evicts. A start that cannot read what it needs leaves a bookmark, keeps the older files, and hides the earlier runs from the service. Taking those files up copies nothing: the two indexes are joined. A shard that has taken no newer epoch table gets its old state whole. A union would keep what the salvage had found behind a torn value, and the node would vouch for entries beyond a hole.

The bookmark is a file name and no record, since a record or a file's content could be unreadable in turn.

The node remembers the last failed read of each file. While a sealed shard asks for its copy, it repeats those past the page cache, and starts again once one works. Reloading one replica in place would spare the other shards a failover, but it would be a second way to begin a copy, and no help for the log. A node with a chain to copy from never restarts.

## A shard that goes on meanwhile

The first design dropped, when it took the files up, whatever a newer table lacked. A model tester ran `accept-loss` during the errors, and 30 of 30 acknowledged writes ended in no file, with no alarm. The table may drop entries only because the service has looked at the copy first, and it had looked at an empty one.

| Option | Verdict |
|---|---|
| Keep such a node out of any shard that has had a forced recovery | Simple. But one bad sector then needs an operator for ever after, and with no spare node `accept-loss` has nowhere to go on |
| Set the entries aside, always with an alarm | An uncommitted end that any new epoch drops would raise one |
| Set them aside, name the last write, and let the service test it against the rifts | Chosen. It is the test that any copy gets, only later |

A database cannot wait like that, since a snapshot replaces it. With a readable log, the log says how far the database went. With neither readable nothing does, so there the first option applies.

The same tester closed a shard for good with a torn value and errors on the drafts. The partial read showed the entry behind the tear, the whole read rightly did not, and the service took the folder for an older copy. A node now registers as unread, and what it shows then is not held against it later.

## What it costs

After a thin pool was full, ext4 answers `EIO` for a value that was never written, until it is mounted again. That looks exactly like an acknowledged value on storage that is away. If all members have one, the shard now waits for the remount. The earlier rule opened it at once, and lost the write in the other case.

Nothing says which runs a forced recovery has left out. So a cluster that has had one keeps the files behind a bookmark until they can be read, which takes up to one log's room for each bad sector.

## The other files

An unreadable identity file falls back on its copy, and a node with neither does not start. A member does not start if it cannot read its Raft log. Neither leaves a verdict. Spills are read as segments are.

## A wrong model

The simulator's seed 52001706 had a stand-in apply an entry with a flipped bit. Below level 3 an entry with large values is logged without the head's sum. The real log gives every entry a sum when it reads it back, but the model's log returned none, so the entry was resent unchecked. The model now does what the log does.
