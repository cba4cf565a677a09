# A draft that found no space stopped the whole log

Area: disk space. State: fixed with a limit.

**Found by** the model tester of disks.

**How it showed.** A program of root's filled a default ext4 while saves of 50 kB were being written. The node waited for space with 31 of the reserve's 32 pieces unused, and deletes ended as unknown.

**Cause.** An entry's record was logged before its values had blocks in the draft. On such a disk only an empty file can take over blocks of the reserve, and every later ticket waits for that record's values.

**Fix.** Spare drafts are preallocated, and a draft takes values only as far as it has blocks. Any other entry is logged whole, in a segment that has its blocks already. The flush frees the blocks that are left over.

**Not chosen.** Moving a draft with content into the reserve would need a blank of 16 MiB for each shard that writes, and readers would keep the old file.

**Cost.** In 40 s of saves of 75 kB on 16 shards, once each: the values were still written once, there were 175 tables instead of 101, and the log's folder had 796 MiB instead of 499 before the flushes. On a disk with under 512 MiB free, values of 4 MiB are logged whole.

**Limit.** On such a disk the log still waits once its segments are full and a new one needs over 1 MiB, and so does a flush of over 1 MiB.

**Tests.** `TestNoRecordRefersToADraftThatFindsNoSpace` and `TestACutFreesTheBlocksPastTheEnd`.
