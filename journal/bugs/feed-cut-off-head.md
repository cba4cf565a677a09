# A head that was cut off said for good that the feed was quiet

Area: the change feed. State: fixed.

**Found by** a model tester. Its consumers got empty batches and no error, while the shard took writes elsewhere.

**Cause.** A place was confirmed only once. The consumer relied on a newer map, which it fetched from the same node.

**Fix.** A node confirms every poll as it does a read, whatever the consumer asks for. A shard that does not confirm is unserved, which makes its node a suspect, so the map comes from another. So is a shard that has yet to compare its ranges after a loss. Once a consumer has caught up, it returns an empty batch only after a new proof from every shard. The archiver always confirmed.

**Test.** `TestAHeadThatIsCutOffDoesNotSayThatNothingIsNew`, `TestAHeadThatIsCutOffDoesNotTellTheArchiverThatItHasAll`.

**Cost.** One round of the chain for each shard of each poll, which reads and other polls share. In one run each, of three nodes on four cores of a shared machine, with 10,000 trades a second and two consumers, 0.6.0 took 198 µs of CPU for a trade and this build 208. The consumers' lag went from 2.9 to 4.1 ms at the median and from 7 to 16 at the p99, and the trades' p99 from 3.9 to 8.8 ms. The second run had more stolen CPU, and other fixes too. A stalled chain no longer serves its backlog.
