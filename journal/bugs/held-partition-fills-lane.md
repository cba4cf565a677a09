# One held partition kept a client's other partitions waiting

Area: memory and overload. State: fixed.

**Found by** the model tester of the clients, who also gave the refusals below as leads.

**How it showed.** While a range condition held a partition with 20,000 trades a second, the same client's writes to another partition took 1.5 s. A second client's took 0.04 s.

**Cause.** The held partition's calls filled the lane's room in flight. Only the lane of large writes let another partition pass. A refusal had the same effect with a single call: the lane then allowed one in flight and sent the refused one first, which might take long or be refused again for a flush. Even the answer that a call had come too late did that.

**Fix.** One rule for all lanes, in `shares.go`. While fewer than eight partitions have 16 KiB in flight each, the others together have the whole room. And while fewer than eight have anything in flight, another may send one call, also after a refusal. A call that came too late no longer limits its lane. Giving every lane the old rule would have left the other partitions seven calls at a time between them, and cost every call a map. So partitions are counted only from when a flow is full until it is half empty.

A lane that the held partition had filled also refused other partitions' asynchronous calls once seven of them waited. It now takes them while they alone would have room.

The script now gives 0.03 s for both clients. A call that is refused again and again still goes before its own partition's.

**Test.** `TestHeldPartitionsSmallWritesKeepNoOthersBack`, `TestALaneFullOfAHeldPartitionsCallsTakesThoseOfManyOthers`, `TestARefusedCallKeepsNoOtherPartitionBack` and `TestACallThatCameTooLateKeepsNoneBack`.
