# After a harmless recovery, a shard that was down stopped all updates

Area: request IDs. State: fixed.

**Found by** a model tester, in [the fixes for wrong clocks and undated calls](../clocks-and-traces.md). No release had it.

**How it showed.** A recovered shard took no update while another was down, even with a new expiring ID. Release 0.8.0 took them after a minute.

**Cause.** The fix for a slow member made every call wait for the check, and also mended the loss's date. The second was enough.

**Fix.** Such IDs pass again, once the shard's time is a minute past the loss.

**Cost.** A lost update can pass a check that has taken over a minute, if both its caller's clock and its old head's were further ahead than that.

**Test.** `TestANewExpiringIDPassesACheckOnlyOnceThatHasTakenAMinute`.
