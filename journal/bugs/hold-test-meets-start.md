# A test of the cut failed on a head that was not ready

Area: tests. State: fixed.

**Found by** the full CI, once, on a crowded machine.

**How it showed.** `TestBrokenHoldFailsTheCut` panicked at its first hold: "node3 is not the head of shard 0 now".

**Cause.** The test's helper dialled the head once, where the command tries again with a newer status. The node may not have heard of its role yet, or may have lost it.

**Fix.** The helper dials as the command does. The holds and cuts that the test judges are still made once.
