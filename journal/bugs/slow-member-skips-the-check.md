# A slow member let calls pass the check after a loss

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** One member was down and another 10 minutes behind. After `accept-loss` an update paid a second guest, and a resolve cancelled a paid commit.

**Cause.** The loss was dated by the slower of two members, and expiring IDs from a minute after that date did not wait for the check.

**Fix.** Every call that relies on guests waits, and a guest serves the check nothing while it holds any part of those homes. The loss has [a date that one wrong clock cannot make early](../clocks-and-traces.md).

**Cost.** While another shard is down, a recovered shard now also holds back updates and commits with guests under new expiring IDs. They used to go on after a minute.

**Test.** `TestASlowMemberLetsNoCallPassACheckOrItsGap` and `TestACallWaitsForTheCheckHoweverLateItBegan`.
