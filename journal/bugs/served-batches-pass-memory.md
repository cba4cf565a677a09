# A source held any number of joiners' batches

Area: memory and overload. State: fixed.

**Found by** a model that read what earlier fixes of the memory budget had left.

**How it showed.** Only in a test: 40 joiners asked for entries and took none, and the source held all 40 batches, on no account.

**Cause.** The log was read before any room was reserved, and a batch has at least one entry of any size.

**Fix.** A batch reserves its memory first, on an account of its own. That of snapshots would make a quick return wait for a whole copy, and that of replication is held by the node's own joiners while they wait for other nodes. A joiner that stands still while others wait is cut off.

**Cost.** On a small node with a low `--copy-rate`, a fetch can wait over 2 s for memory. Its joiner then asks another source.

**Test.** `TestBatchesKeepToTheSourcesMemoryAndPausedJoinersGiveItUp`.
