# Many commits over several partitions end as unknown on slow disks (no bug)

Area: several partitions. State: not changed.

**Found by** a model tester. With syncs of 8 ms and contended keys, nearly half of the attempts ended as unknown, and half of those had waited their full 9 s.

**What was run.** The tester's load, with its deadlines of 9 s, for 20 s on three nodes with six shards and syncs of 8 ms. One run of each, on a crowded machine.

| Commits offered a second | Attempts | Unknown | Of those, at the deadline | Median and p99 of the decided |
|---|---|---|---|---|
| 41 | 972 | 39 | 0 | 18 and 62 ms |
| 323 | 8,298 | 1,162 | 289 | 89 ms and 5 s |

The load itself cancels some calls and closes some clients, which gives unknown attempts at any rate. I did not see a share of one half.

**Cause.** It is an overload. A guest holds a written key for about two chain commits, so with such syncs a key takes a few dozen commits a second. The load starts a new call after 100 ms whether or not the last has ended, and a few keys get most of them. The cluster decided about 250 commits a second from the first seconds to the last, so the queue does not eat the work. No chain changed.

**Why unknown is right.** A head tells a call to try again after 5 s, and the client does. If the deadline then passes while the attempt waits at the head, it may still commit. `promisecheck` passed on the same kind of cluster, with 200 workers on these commits.

**What would serve better.** A head could refuse a call at once when the line for its key is longer than its deadline. That shortens the slowest answers, and changes none.
