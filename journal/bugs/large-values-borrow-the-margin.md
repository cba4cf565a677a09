# A flood of large values now and then passed the budget

Area: memory and overload. State: fixed with a limit.

**Found by** the full CI, on a crowded machine.

**How it showed.** In `TestAFloodOfTheGreatestValuesInJSON` one node had just over its 256 MiB. The others had 230.

**Cause.** A heap could borrow the tables' unused room, up to three times its live size, so as not to be collected over and over. A flood of large values has 50 to 110 MiB live, so it always borrowed all, and only the margin of 32 MiB was left. Go's limit is soft, and buffers of 4 to 16 MiB passed it by up to 25 MiB before a collection had ended. A buffer that is allocated and not yet touched also makes the memory outside the heap look smaller, which raised the limit by up to 12 MiB. The borrowing gained nothing here: only 7 MiB of that heap have pointers, so a collection is cheap.

That is from samples of the runtime's figures, every 5 ms. The failure itself did not come back: the highest of 57 nodes had 249 MiB. The collector's limit on its own CPU time, my first guess, never came on.

**Fix.** What a heap borrows follows the bytes that a collection has to scan. With six clusters at once on five cores, 27 nodes had 223 to 249 MiB before, and 27 had 195 to 215 after, in the same time.

That was half a fix. The Go client's flood fills the tables, so its heap borrowed nothing and had the same thin margin: 227 to 242 MiB. The margin is now a fifth of the budget, and only a heap that is costly to collect may borrow it down to the former eighth. Nine nodes then had 211 to 225 MiB.

**Cost.** About half as many collections again in such a flood. The limit is still soft.

**Test.** `TestAHeapOfLargeValuesLeavesRoomToPassItsLimit`, and the flood, which is unchanged.

## With many shards it came back

**How it showed.** Three nodes of 256 MiB had 100 shards, 100 writers and 16 readers of 4 MiB values, and one was paused now and then. A node that was never paused reached 262 MiB. Eight others had 239 to 254, six of them with the fixes of [the returning node](return-passes-memory.md).

**Cause.** The runtime's figures, every 10 ms, showed over 40 MiB allocated during one collection, and the heap 25 MiB past its limit. The open databases make a heap costly to scan, so it borrowed the margin down to an eighth again, although its large values were as many as before.

The profiles also showed work that the ledger did not know. A read of a large value that was in the tables copied it and made its reply before it looked for room, and threw both away if there was none. 32 such reads allocated 132 MiB in one call. Mending that alone made no difference that I could measure on real processes.

**Fix.** A heap borrows none of the margin that the ledger's recent peak would fill. A call reserves room before it copies a value. Nine nodes then had 223 to 232 MiB, and took as many writes a second.

**What is left.** The limit is still soft: nothing makes a large allocation wait for a collection.

**Tests.** `TestAHeapThatIsCostlyToCollectLeavesRoomForItsLargeValuesToo` and `TestReadsThatMustWaitForMemoryCopyNoValue`.

## The third time

**How it showed.** One node of the JSON flood had 262 MiB, at a load average of 250.

**Cause.** With a quarter of the nodes' threads at the lowest priority, one collection lasted a second, and the heap passed its limit by 38 MiB in steps of 4 and 8. The 27 nodes had 201 to 242 MiB. Evenly starved, they had 198 to 220. The 262 did not come back.

**Fix.** No margin can cover a collection of unbounded length. So a buffer of over 1 MiB, or a gateway call that has waited for that much, now waits for a collection if it would use more than half of the margin. 27 nodes then had 203 to 233 MiB, and each waited one to six times.

**What is left.** Smaller allocations, and work that has already been let in, do not wait.

**Test.** `TestLargeBuffersKeepUnderTheCeilingWhileNoCollectionEnds`.
