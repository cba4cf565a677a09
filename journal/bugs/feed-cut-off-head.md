# A head that was cut off said for good that the feed was quiet

**Found by** a model tester. Its consumers got empty batches and no error, while the shard took writes elsewhere.

**Cause.** A place was confirmed only once. The consumer relied on a newer map, which it fetched from the same node.

**Fix.** A node confirms every poll as it does a read, whatever the consumer asks for. A shard that does not confirm is unserved, which makes its node a suspect, so the map comes from another. So is a shard that has yet to compare its ranges after a loss. Once a consumer has caught up, it returns an empty batch only after a new proof from every shard. The archiver always confirmed.

**Test.** `TestAHeadThatIsCutOffDoesNotSayThatNothingIsNew`, `TestAHeadThatIsCutOffDoesNotTellTheArchiverThatItHasAll`.

**Cost.** One round of the chain for each shard of each poll, which reads and other polls share. It was not timed. A stalled chain no longer serves its backlog.
