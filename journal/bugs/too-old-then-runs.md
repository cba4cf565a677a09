# An ID that was answered as too old ran after a failover

Area: request IDs. State: fixed.

**Found by** the model tester of the core, with wrong clocks on real servers.

**How it showed.** Resolve said `TOO_OLD` for an ID of 3,605 s. The program saw that its grant was missing, and made it anew, as the manual advises. After a failover to a node whose clock was 30 s behind, a late attempt of the first ID was applied too.

**Cause.** An unseen ID between the replicated edge and the head's own clock less the window was turned away on that clock alone, and nothing was recorded.

**Fix.** That answer is recorded and replicated like a cancellation, and holds for any body. Running such an ID would have been safe too, since the shard remembers all IDs past the edge, but an idle shard's edge lags without bound, and the window would mean nothing. A frozen or full shard cannot record it, and answers as it does any new write. An ID that a wrong clock has failed as too old now stays so.

**Test.** `TestAnIDThatWasTooOldStaysSoUnderAnotherClock`.
