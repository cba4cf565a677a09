# After the loss of its home, a resolve cancelled a commit whose guest was paid

Area: request IDs. State: fixed.

**Found by** two model testers.

**How it showed.** After `accept-loss`, a resolve said `CANCELLED` and so did each retry, although a guest had its part. The caller would pay again under a new ID.

**Cause.** The home took a missing ID for proof that nothing was applied. A resolve names no guests, so no trace was asked.

**A fix that was undone** (f106eaf4) stopped the call with a mark. A mark tells guests that the home knows what became of earlier calls, so it lifted their traces, and a second delivery paid twice. A rebuild or a restore also forgot the loss.

**Fix.** [The shard logs the time of the loss](../ids-after-a-loss.md) at once. A resolve that may be about an earlier call records an outcome, which every call gets as `TOO_OLD`. It leaves no mark.

**Cost.** A record, and a field in the meta, the configuration and the manifest. In such a shard, and wherever its rows go, a plain resolve of a named ID never reports a cancellation again. For a minute, neither does any other.

**Tests.** `TestAResolveReportsNoCancellationAfterALoss` and its neighbours.

**Since then** [a home learns what its guests applied](../traces-go-home.md), which has replaced this rule and its cost.
