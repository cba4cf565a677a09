# With long keys the tables' indexes grew past the budget

Area: memory and overload. State: fixed.

**Found by** the model tester of transactions.

**How it showed.** With keys of 1 KiB, single gets took a node of 128 MiB to 245 MiB, and further with more data.

**Cause.** Each open table kept its whole index of indexes, whatever the limit. An index block held two to four long keys, so that was up to a fifth of the table.

**Fix.** An open table keeps only as many of those keys as a 1,024th of its rows, and finds the others by reading index blocks. Tables are shut while these maps and their deleted ranges pass half of the lookups' memory. New packs and flushes put at least 16 keys in a block, and nodes under about 1 GiB write smaller tables, since a merge holds its output's whole index. The load now peaks at 111 to 120 MiB. A cold get of a long key costs a few more reads.

The limit alone made it worse: tables were shut under their readers, who fell back on Pebble, which read each top index anew. A lookup now tries again instead. Scans that need Pebble still hold one top index for each layer, outside the ledger.

**Test.** `TestTablesWithLongKeysKeepToTheLimit` and `TestTheTopIndexOfLongKeysIsASmallPartOfATable`.
