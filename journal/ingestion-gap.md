# One state for all readers during an ingestion

Pebble installs an ingested table, and a moment later publishes its sequence number. In between, its iterators overlook the table, while its merges already use it. Two races in that gap had been closed with a lock that two kinds of reader took ([large values](large-values.md)). The third hit ordinary scans: a merge that began and ended in the gap dropped the old rows, and the new ones were not yet visible. A scan then missed live keys, and a false range guard could hold.

A stress test rewrites ten keys in every batch while four goroutines scan them, with 16 threads on two cores, for 50 s.

| | Scans | Scans that missed keys, in three runs |
|---|---|---|
| Before | 5.0 million | 620, 0 and 1,600 |
| After | 3.9 million | 0, 0 and 0 |

The two ran side by side on a busy machine, so the counts of scans are no measure of speed.

## Options, of which only the last was built

- **Every reader takes the lock.** An ingestion syncs the manifest, so a commit's read would wait for a stalled disk.
- **No merge starts during an ingestion.** That closes this race only. A replacement drops the old tables by itself, and Pebble starts the merges that only delete without asking our scheduler.
- **A Pebble snapshot for the length of the ingestion.** It holds back merges' drops, but not a replacement's, and it would leave several versions of a key in one table, which the look-ups do not expect.
- **Always read from an iterator that is renewed after each change.** It keeps the inputs of every merge on disk until it is renewed, so each kind of merge would need a hook.
- **Keep the earlier state for the length of the ingestion.** The writer opens an iterator and holds the look-ups' list of tables. Readers clone that iterator. Afterwards both are let go under one lock, which is never held while the disk is used. It costs a flush one idle iterator and at most one listing of the tables.

The look-ups had to be held too. They ignore sequence numbers, so one could find a new row whose large value an iterator could not yet see. With both held, no read goes back behind an earlier one. That made the slower kind of reader needless, with which a missing large value was told from a collected one.

## A database that closes during a reclaim

Pebble remembers the compaction that it has picked, also after the order for it is withdrawn, and panics when it is then told to start. Closing stopped the gate and withdrew the order at the same time. An order is now withdrawn only after the gate has stopped.
