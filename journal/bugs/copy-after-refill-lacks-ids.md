# The copy that a refill advises lacked the IDs

Area: request IDs. State: fixed.

**Found by** a model tester. A refill left a moved range out, and advised `restore --partition P --as P`. That brought a payment back without its named ID, so a redelivery paid twice.

**Cause.** Every copy took only keys.

**Fix.** A copy under the partition's own name adds the named IDs that the cluster lacks. It reads the present ones under its lock, and changes none of them.

**Two faults of that fix,** found by two more model testers:
- It wrote the IDs first, and giving a copy up deletes only keys. A payment then replayed as applied, with no gold. Now the IDs come last, and from the first of them the copy can only be finished, or emptied on the operator's word. `TestNoCopyIsGivenUpWithItsIDsLeftBehind`.
- It dropped the marks of ended and forgotten IDs, so their retries paid again. It now joins them with the shard's, and raises the earliest call. `TestACopyUnderItsOwnNameBringsTheMarks`.

Expiring IDs needed [a fix of their own](copy-lacks-expiring-ids.md).

**Test.** `TestTheCopyThatARefillAdvisesBringsTheIDs`.

**Cost.** The command has the partition's named IDs in memory.
