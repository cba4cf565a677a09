# A stalled disk ended nodes with much memory

Area: memory and overload. State: fixed.

**Found by** the model tester of disks.

**How it showed.** With `--memory 64GiB` and 600 shards, 400 values of 4 MiB during a stall ended up to all nodes: "more than 1 GiB is waiting for the disk".

**Cause.** The log relied on flow control to stay under its limit. The windows grew with the memory, and each admits one entry of any size.

**Fix.** A node's windows sum to 128 MiB, or 128 KiB for each replica if that is more. That alone proves nothing, since other nodes choose their own and one entry can have 16 MiB. So while 256 MiB wait for the disk, heads propose nothing, joiners fetch nothing, and followers [turn entries away](followers-pass-memory.md) and ask for them later. Above about 4 GiB of memory and 16 replicas a head has a smaller window than before.

That left [two ways past the check](appends-pass-a-crowded-log.md).

**Test.** `TestNoEntryGoesToACrowdedLog`, `TestTheWindowsFitTheLogAtAnyMemory` and `TestALogIsCrowdedLongBeforeItsLimitAndOnlyWhileItsDiskStalls`.
