# A moved range has two owners after its source and the service go back

**Found by** a model that read the journal for suspected losses. **It is open.**

**How it showed.** On real processes, one shard moved half of its range to a second, on three other nodes. All stopped. The source's three folders and all members' went back to copies from before the move, and only those started. The source then acknowledged writes to the moved range. When the other nodes started, the service halted, but the source went on. After the rebuild the range belonged to the second shard. The source's writes to it were gone, and the status said whole.

With the members' folders emptied instead, the shard waits for the stopped nodes and nothing is lost. Only `recover --without` those nodes brings the same result.

**Why no fix is possible until they report.** Every process that is up has exactly the files of a power cut before the move. That cluster must come back by itself, with its idle nodes down.

**What could narrow it.** The halted service could stop the chains that it has recovered. I built nothing for that. It does not know which of the two histories is wanted, so one stray folder could then stop a sound cluster, whose running nodes are promised to keep serving. The survey could also raise an alarm when a shard gives up a range that it has written to since.

**Versions that rest on chance** have the same proof. Two histories that start from equal files, with no message between them, can differ only by a clock or by random bits. See [the limits](../limits-without-evidence.md#versions).

**Test.** None.
