# A second rebuild takes a very old copy for another history

Area: recovery. State: fixed.

**Found by** the model tester of the promises.

**How it showed.** After a rebuild, a node was stopped and replaced, and the others restarted 170 times. A second rebuild, with all four up, left the shard waiting for `accept-loss`, and status spoke of two histories. Following its advice lost none of 574 writes.

**Cause.** Below a trimmed table, two epochs of one generation that are over 10 million apart are taken for those of rival rebuilds. Since [each restart of a whole chain jumps](all-folders-rolled-back.md), about 20 cover that distance. The copy must also be older than the table's 128 epochs. In the planner's model it shows only if the chain also restarts before the second rebuild.

**Fix.** The distance is gone. A folder keeps the first epoch of each earlier rebuild that it has followed, and shows those when it registers. Two epochs of one generation are of rival rebuilds exactly if such an origin lies between them. Every node that logged in the higher epoch has that origin.

**Cost.** One number in the identity for each rebuild. If all nodes with a shard's copies joined after a later rebuild, nobody has the origin. The other copy is then kept under an alarm with no question, as any from an earlier generation is.

**Test.** `TestAStaleCopyIsNotTakenForAnotherHistory` failed before. `TestTheHistoriesOfRivalRebuildsAreToldApartBelowATrimmedTable` shows the other side, and fails without the origins.
