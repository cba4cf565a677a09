# The copy that a refill advises lacked the IDs

**Found by** a model tester. A refill left a moved range out, and advised `restore --partition P --as P`. That brought a payment back without its named ID, so a redelivery paid twice.

**Cause.** Every copy took only keys.

**Fix.** A copy under the partition's own name adds the named IDs that the cluster lacks. It reads the present ones under its lock, and changes none of them.

**Open.** Expiring IDs do not come along, so one can run again within `--id-window` of its first call. A lock's step has no place for them, nor has its record in the feed. Filling the moved range in the refill would end both, but a shard may not load rows before a survey has shown that no other owns them.

**Test.** `TestTheCopyThatARefillAdvisesBringsTheIDs`, whose end is marked as a known bug.

**Cost.** The command has the partition's named IDs in memory.
