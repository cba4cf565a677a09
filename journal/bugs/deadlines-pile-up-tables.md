# Long lifetimes left one table for each flush

Area: memory and overload. State: fixed.

**Found by** a model tester of storage.

**How it showed.** All keys, or all named IDs, lived for 30 days. The flushes of 3.3 hours left 100 replicas with 30,000 tables, and took a node of 128 MiB to 146.

**Cause.** A flush's deadlines were later than all before. Pebble puts a file that overlaps nothing in the last level, and never merges it.

**Fix.** The file always begins with a deleted range at the start of the index, as it did once any key had expired. The same run ends with 1,783 tables and 109 MiB. The first pass after a start writes a pile of small tables anew.

**Cost.** A merge of level 0 rewrites the part of the index in the level below.

**Tests.** `TestRisingDeadlinesLeaveNoTableForEachFlush` and `TestAnIndexOfManySmallTablesIsWrittenAnewAtAStart`.
