# A flood of large values now and then passed the budget

**Found by** the full CI, on a crowded machine.

**How it showed.** In `TestAFloodOfTheGreatestValuesInJSON` one node had just over its 256 MiB. The others had 230.

**Cause.** A heap could borrow the tables' unused room, up to three times its live size, so as not to be collected over and over. A flood of large values has 50 to 110 MiB live, so it always borrowed all, and only the margin of 32 MiB was left. Go's limit is soft, and buffers of 4 to 16 MiB passed it by up to 25 MiB before a collection had ended. A buffer that is allocated and not yet touched also makes the memory outside the heap look smaller, which raised the limit by up to 12 MiB. The borrowing gained nothing here: only 7 MiB of that heap have pointers, so a collection is cheap.

That is from samples of the runtime's figures, every 5 ms. The failure itself did not come back: the highest of 57 nodes had 249 MiB. The collector's limit on its own CPU time, my first guess, never came on.

**Fix.** What a heap borrows follows the bytes that a collection has to scan. With six clusters at once on five cores, 27 nodes had 223 to 249 MiB before, and 27 had 195 to 215 after, in the same time.

That was half a fix. The Go client's flood fills the tables, so its heap borrowed nothing and had the same thin margin: 227 to 242 MiB. The margin is now a fifth of the budget, and only a heap that is costly to collect may borrow it down to the former eighth. Nine nodes then had 211 to 225 MiB.

**Cost.** About half as many collections again in such a flood. The limit is still soft.

**Test.** `TestAHeapOfLargeValuesLeavesRoomToPassItsLimit`, and the flood, which is unchanged.
