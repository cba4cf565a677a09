# A moved range has two owners after its source and the service go back

Area: recovery. State: fixed.

**Found by** a model that read the journal for suspected losses.

**How it showed.** On real processes, one shard moved half of its range to a second, on three other nodes. All stopped. The source's three folders and all members' went back to copies from before the move, and only those started. The source then acknowledged writes to the moved range. When the other nodes started, the service halted, but the source went on. After the rebuild the range belonged to the second shard. The source's writes to it were gone, and the status said whole.

With the members' folders emptied instead, the shard waits for the stopped nodes and nothing is lost. Only `recover --without` those nodes brings the same result.

**Why no fix is possible until they report.** Every process that is up has exactly the files of a power cut before the move. That cluster must come back by itself, with its idle nodes down.

**Cause.** A halted service told the nodes nothing, and a survey erased the rows of a range without a trace.

**Fix.** Both parts need level 2.

- The service records when a shard goes on from folders alone or on an operator's word, and which nodes were away then. If one of those halts it, and knows that ranges may move or has another history of the shard, its refusals tell that chain's nodes to close the shard until a rebuild.
- A shard keeps, in its own state, each range that a survey takes from it. The status names them until an operator ends the warning.

**What I rejected.** Closing every chain at a halt stops a sound cluster whose members alone went back. Versions cannot tell whether the source wrote to the range after the histories parted, since both jump at random, so the warning says "any writes". Keeping the rows would help nobody, since no command can read a range that a shard does not own.

**Cost.** A closed chain serves none of its ranges, and cannot be backed up, until the rebuild. A stray folder from a copy of the cluster can so stop chains that a power cut has restarted, if its node is unknown or has been away since. The warning also follows a forced recovery in which the shard never served the range. The service's records, a refusal, a report and the shard's meta have new fields.

**What remains.** The writes are named, not kept. Closing took 0.2 s after the halt, and reaches only nodes that reach the leader. The leader has the list in memory, so a new one needs the better node again for the nodes that were not told yet.

**Versions that rest on chance** have the same proof. Two histories that start from equal files, with no message between them, can differ only by a clock or by random bits. See [the limits](../limits-without-evidence.md#versions).

**Test.** `TestASourceThatWentBackWithTheServiceStopsAtTheHaltAndKeepsItsWrites` and `TestAHaltClosesOnlyTheChainsThatWereResumedWithoutItsWitness`.

**Since then** a restarted service [hears from every chain first](../one-history-after-a-restart.md), so this takes a target whose nodes were all added after the copy.

The rows are [now kept](forfeited-rows-are-erased.md).
