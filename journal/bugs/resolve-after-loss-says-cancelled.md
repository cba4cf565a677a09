# After the loss of a home, a resolve said CANCELLED although a guest was paid

**Found by** a model tester of request IDs.

**How it showed.** After `accept-loss` a retry was `TOO_OLD`. A resolve then said `CANCELLED`, and so did each later retry. A caller who believes that pays again under a new ID.

**Cause.** A resolve names no guests, so no trace is asked, and the home took a missing outcome for none.

**Fix.** The service tells the head in which era a loss was accepted. The head logs the time, and moves carry it. A resolve of a call that may be older is `TOO_OLD`, and leaves a mark or an outcome that stops the call.

Not every new era will do: a restart of everything can begin one. Nor will every forced recovery: with disks that are up to date, `destroyed` and `recover --without` lose nothing, and resolves must go on cancelling.

**Cost.** A record, a field of the meta and one of the configuration, at level 2. In such a shard, and those that take its ranges, a plain resolve of a named ID never again reports a cancellation.

**Still open.** A home that does not know of its loss cancels as before: after the restore of a later backup, or a recovery from older folders without `accept-loss`. So does a resolve that states a later beginning than the lost call's.

**Test.** `TestAResolveAfterALossReportsNoCancellationAndStopsItsCall` and its neighbours, one of them marked. The promise checker's forced recoveries got a cluster of their own, so that its record still demands a cancellation from every resolve.
