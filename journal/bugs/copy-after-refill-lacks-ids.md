# The copy that a refill advises lacked the IDs

**Found by** a model tester. A refill left a moved range out, and advised `restore --partition P --as P`. That brought a payment back without its named ID, so a redelivery paid twice.

**Cause.** Every copy took only keys.

**Fix.** A copy under the partition's own name adds the named IDs that the cluster lacks. It reads the present ones under its lock, and changes none of them.

**Two faults of that fix,** found by two more model testers:
- It wrote the IDs first, and giving a copy up deletes only keys. A payment then replayed as applied, with no gold. Now the IDs come last, and from the first of them the copy can only be finished, or emptied on the operator's word. `TestNoCopyIsGivenUpWithItsIDsLeftBehind`.
- It dropped the marks of ended and forgotten IDs, so their retries paid again. It now joins them with the shard's, and raises the earliest call. `TestACopyUnderItsOwnNameBringsTheMarks`.

**Open.** Expiring IDs do not come along, so one can run again within `--id-window` of its first call. A lock's step has no place for them, nor has its record in the feed. Filling the moved range in the refill would end both, but a shard may not load rows before a survey has shown that no other owns them.

**Test.** `TestTheCopyThatARefillAdvisesBringsTheIDs`, whose end is marked as a known bug.

**Cost.** The command has the partition's named IDs in memory.
