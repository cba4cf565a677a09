# One held partition closed a gateway to its shard's others

Area: the gateway. State: fixed.

**Found by** the model tester of the clients.

**How it showed.** A long range condition held one partition, and a stream carried ten saves of 400 kB a second for it. 170 of 245 small writes to other partitions were refused. While other callers kept the shard answering, such a stream was not read at all.

**Cause.** The gateway knew only shards. The saves filled the stream's share, so nothing else was read, and the shard looked stalled. Every call that could have shown otherwise was then refused.

**Fix.** A stalled line refuses only partitions that have had a call since its last answer, until eight have. And a stream that is held back looks for partitions of its own that have had no answer for half a second. It treats up to eight as it does stalled shards. Without that limit an overload, in which all are late, would no longer hold its caller back. The tester's case now has 0 of 313 refused.

**Cost.** Each call takes its line's mutex twice, and one in a batch or a stream also an entry in a map. With this and the day's other changes to the gateway, `bench trade --via stream --realms 200 --players 200` gave 483,000 to 502,000 trades/s on 32 cores with the files in memory, and 449,000 to 531,000 before. The medians of those three runs each are 4% apart.

**Second fix.** Large saves to a held partition did not [give way](stalled-saves-keep-the-overdraft.md) while its shard answered others. Going by a call's own age was not built: the gateway cannot tell such a call from a large one in a queue, so an overload would end those as unknown. The head now names the large writes that wait for a hold, at each tick. A partition whose large writes it has named or turned away for 2 s, and answered none, stands still. A save that is turned away gives way between two attempts, and so is retryable.

That alone passed the tests, and failed on real nodes: the held saves also had the *head's* overdraft of `large_writes`, and another partition's save waited 24 s for it. They now give that up after half a second, as a stuck chain's do.

Two nodes of 256 MiB each got six saves of 4 MiB for a partition that was held for 27 s. Another partition's saves were refused after 10 s before, and are applied in 0.2 s now. Of the twelve, two were applied, two ended as unknown and eight as retryable; before, three were applied and nine refused after 10 s.

**Test.** The first two in `gateway/held_test.go` fail without the first fix, and the next two without the second. The last one keeps a save in a queue from giving way. `TestALargeWriteThatWaitsForALongCallIsNamedAndKeepsNoOverdraft` has the head's side.
