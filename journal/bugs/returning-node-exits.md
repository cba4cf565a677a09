# A returning node exited if its disk stalled while it caught up

Area: memory and overload. State: fixed with a limit.

**Found by** the model tester of stalls.

**How it showed.** A node with 300 shards came back after large commits. One stall of 2 s ended it with "more than 1 GiB is waiting for the disk".

**Cause.** Each replica looked at the log's room before its download, and appended seconds later. All saw the same room, and their batches arrived together.

**Fix.** A batch is appended only in a step that has itself seen room. It waits in the memory that was leased for it. Dropping it would have been shorter, but on a slow disk most batches would be fetched many times.

**Left.** Steps on different cores can still see the same room. That needs about 45 cores which each append 16 MiB in the same moment, and a tester's four tries did not show it.

**Cost.** None on the path of a trade.

**Test.** `TestFetchedEntriesWaitForALogThatHasBecomeCrowded`.
