# Keeping the index of deadlines small

## The problem

A write does not read what it replaces, so each renewal of a key leaves a stale item in the index. [That filled disks](bugs/renewed-keys-fill-the-disk.md). The pass that drops items took a fiftieth of a core, which is some thousands of items a second. Clients can renew far more.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A flush reads each row's old deadline, and deletes that item | Exact. But on cold data it puts a read from the disk into the flush for each row |
| Write no item while an earlier one exists, and have the sweep add the later | The same read, and an older release would then miss expiries |
| Hurry only while steps find mostly stale items | Millions of live items with early deadlines would hold the pass up before it met any |
| Look at two items for each that is written | New named IDs would pay for it all the time |
| Hurry also once the flushes since the last pass have doubled the index | Chosen. A hurried pass costs about two look-ups for each item written since the last |

A step that finds mostly stale items writes one deleted range and the live items, and any other a tombstone for each. So it writes no more than it frees, and the first kind may run on a full disk.

## What went wrong

The last range first ended at the next space of keys, which is that of the packs. Pebble gives a range's end as its table's last key. So the collector took that table for a pack, and the database for damaged. The new tests showed it at once.

## Measured

Three nodes had disks of 256 MiB.

| Load | Before | After |
|---|---|---|
| 50,000 sessions, renewed | Full after 27 rounds | 33 MiB a replica after 60 |
| 300 sessions with names of 1 KiB, and a flush in each round | Full, and still full once all were deleted | 6 MiB after 600 |
