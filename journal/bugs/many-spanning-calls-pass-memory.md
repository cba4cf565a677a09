# Many commits over several partitions passed a node's memory

Area: memory and overload. State: open.

**Found by** a model tester.

**How it showed.** 5,000 callers of commits over 16 partitions with names of 1 KiB took a node of 256 MiB to 349. Calls with 1,000 prefixes in a guest took it to 327.

**Cause.** Heap profiles showed two. A head bounded the calls that it decodes at once by their homes' operations only, which took 68 MB. And each guest gets a label with all names, so a call of 16 KiB became 240 KiB in letters, entries and holds, while the gate counted it as one.

**Fix.** The bound counts all operations. **The second cause is open.**

**Undone.** A call took a further seat at the gate for each 2 KiB of labels, and the highest node reached 262 MiB. Another model tester then showed that such calls to a guest that is down made trades between sound shards wait for 6 s or fail, which is worse.

**Test.** `TestTheGuestsOperationsBoundHowManyCallsAreDecodedAtOnce`.
