# A copied mark replaced the fence of its copied ID

Area: request IDs. State: fixed.

**Found by** a model tester of request IDs.

**How it showed.** A name in its second use was replayed in a freeze, past its deadline. After `restore --partition p --as p` into another cluster, the retry paid again.

**Cause.** The copy wrote the first use's mark over the fence that the ID had just left.

**Fix.** It leaves out the mark of each ID that it writes, since the fence covers more. That costs nothing.

**Test.** `TestACopiedMarkLeavesTheFenceOfItsCopiedID`.
