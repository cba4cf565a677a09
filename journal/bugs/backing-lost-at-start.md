# A restarted node gave its backing up while it waited for its chain

Area: disk space. State: fixed.

**Found by** the model tester of the core.

**How it showed.** All nodes were killed with 80 MB unflushed, and one came back 20 s late while another program filled the disks. The two early ones deleted their backing. Their flushes then never fitted, and deletes freed nothing in 131 s.

**Cause.** The backing's need counts unapplied and unflushed changes, but not entries that are only in the log. So it is zero until the chain opens, and a surplus goes after 15 s.

A merge that began before the first measurement saw a need of zero too, and could take all of it.

**Fix.** The need starts as the one that the inherited files were made for. It stays at least that while any copy has yet to apply the entries that followed its database at the start. A copy that is damaged or turns to a snapshot does not count. The finder's script then had a write taken 2 s after the deletes.

Counting the log's bytes exactly would mean reading its records at each start, since an entry's large values lie in drafts. It would also count overwrites, which a flush never writes.

**Cost.** While one shard waits for its chain, the node keeps all of the inherited backing from merges and copies. The other shards' new changes share it, and do not add to it until they need more.

**Tests.** `TestANodeThatWaitsForItsChainKeepsItsBacking` and `TestTheBackingOfTheLastRunStaysUntilItsChangesAreReplayed`. Earlier tries saw no backing at all, probably because they added up the files' lengths and not their blocks.
