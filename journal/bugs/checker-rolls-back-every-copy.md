# The promise checker took every copy of a shard away, and missed its keys

Area: tests. State: fixed.

**Found by** `TestPromisesHoldForLargeValues`, once, on a crowded machine.

**How it showed.** After a forced recovery, a key "came back at version 0".

**Cause.** The checker copies two nodes' folders, writes, and then goes on from those copies without a third node. The pauses for the copies had the two found slow, and the balance then moved another shard onto just those three nodes. No folder that came back had any of that shard. The service asked for `accept-loss`, and rightly opened it empty.

**Fix.** The checker gives a try up if a shard has moved that way, as it does when a chain has moved off the chosen nodes. Its checks and its three tries are unchanged, and so is the product. No test brings that move about.
