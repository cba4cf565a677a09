# After the loss of a home, a resolve said CANCELLED although a guest was paid

**Found by** a model tester of request IDs.

**How it showed.** After `accept-loss` a retry was `TOO_OLD`. A resolve then said `CANCELLED`, and so did each later retry. A caller who believes that pays again under a new ID.

**Cause.** A resolve names no guests, so no trace is asked, and the home took a missing outcome for none.

**The fix that was undone** (f106eaf4). The service tells the head in which era a loss was accepted. The head logs the time, and moves carry it. A resolve of a call that may be older is `TOO_OLD`, and leaves a mark or an outcome that stops the call.

Not every new era will do: a restart of everything can begin one. Nor will every forced recovery: with disks that are up to date, `destroyed` and `recover --without` lose nothing, and resolves must go on cancelling.

Another model tester showed that its mark lifted the guests' traces. After a resolve, a redelivery under the same ID paid twice, where 0.6.0 cancels it. It also kept plain resolves in such a shard `TOO_OLD` for good, and a rebuild or a restore forgot the loss. That was worse than the bug.

**Open.** A next try should record `TOO_OLD` as the name's outcome, in place of a mark.

**Test.** `TestAResolveReportsNoCancellationAfterALoss`, marked as a known bug.
