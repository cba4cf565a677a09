# Tables that overlapped only their neighbours stopped a shard's writes for good

Area: storage. State: fixed.

**Found by** a load of 30 million keys with one deadline, before any release had deadlines. It stopped at 11.7 million, with no line in the log, and the database merged nothing after it was opened again.

Each flush adds a table to the index of deadlines. Deadlines rise with time, so each table overlapped only the one before. That made level 0 forty layers deep, at which flushes wait for a merge. But Pebble scores level 0 by the most tables over any one key, which was two, and so chose none.

The gate had assumed that Pebble counts layers as it does. Now a level 0 that is deep and still left alone is scored by its number of tables, until it is shallow.

Making the index's tables overlap would have mended only this source. Counting as Pebble does would have let 500 layers grow, and a lower number of tables at all times would have changed the merges of every load.
