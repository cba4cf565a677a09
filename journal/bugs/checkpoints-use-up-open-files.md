# Checksums and cuts of all shards could use up a node's open files

Area: storage. State: fixed.

**Found by** the full CI, once: in `TestReadsOfManyTablesCannotUseUpOpenFiles` a node logged "too many open files".

**How it showed.** That log was not kept, and the failure did not repeat. But a watch on the nodes' descriptors saw up to 232 of 256 in a plain run, where an idle node has 194. With each checksum slowed down it saw 247. Tables may take 18 more.

**Cause.** No share of the quota covered two things. All shards make their checkpoints at once, with about four files each. And each checksum held its checkpoint open, with six files, even while it waited for memory. A database that is only inspected takes no lock, so nothing was set aside for it.

**Fix.** Both take turns, as many at once as the quota allows scans: one with 256 files, and 64 from about 9,000 on.

**Cost.** With few files, a cut or a `verify` goes shard by shard.

**Test.** `TestChecksumsOfAllShardsTakeTurnsWithFewOpenFiles`.
