# A slow member let calls pass the check after a loss

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** One member was down and another 10 minutes behind. After `accept-loss` an update paid a second guest, and a resolve cancelled a paid commit.

**Cause.** The loss was dated by the slower of two members, and expiring IDs from a minute after that date did not wait for the check.

**Fix.** The loss has [a date that one wrong clock cannot make early](../clocks-and-traces.md). No call passes the check until the shard's time is a minute past that.

**Cost.** A check with a gap does not end while the head's clock is over a minute ahead of the members', unless they outvote it.

**Test.** `TestASlowMemberLetsNoCallPassACheckOrItsGap` and `TestANewExpiringIDPassesACheckOnlyOnceThatHasTakenAMinute`.
