# Long names of partitions tripled a node's memory

Area: memory and overload. State: fixed.

**Found by** the model tester of limits.

**How it showed.** Commits of 8 kB to partitions with names of 1 KiB took nodes of 128 MiB to 400 MiB, for good.

**Cause.** Each row repeats its partition's name, so an entry took a hundred times its size in the tables. Every shard with few changes could take one entry whatever the sum.

**Fix.** A head counts the repeated names towards an entry's size. No shard takes an entry while changes fill seven eighths of the tables, and the end of any flush wakes those that wait. So shards whose flushes are stuck can stop the others, if large entries have used up the rest. The same load on cores that another test shared peaked at 123 to 142 MiB, against 116 to 130 with short names before.

**Test.** `TestLongNamesOfPartitionsKeepTheTablesWithinTheirBudget`.
