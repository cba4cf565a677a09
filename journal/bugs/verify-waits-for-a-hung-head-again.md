# Verify waited for a hung head again for each of its shards

Area: commands and monitoring. State: fixed.

**Found by** a model tester, as a lead.

**How it showed.** After a head hung during `catena verify`, each pair of its shards took 11 s, although other nodes had long taken them over.

**Cause.** Each shard's first attempt went by the status from the start of the command.

**Fix.** A status that one shard fetches after a failure serves all later ones.

**Test.** `TestVerifyWaitsForAHeadThatHasFailedOnlyOnce`.
