# Two restarts in turn left the service without a leader while a third member was down

Area: failover and repair. State: fixed.

**Found by** a model tester of [an earlier fix](restarting-member-stops-failover.md), which caused it. No release has it.

**How it showed.** With one member of five down, two others were restarted 3 s apart. Both then waited for the dead one, until `recover --without`.

**Cause.** The first idled for 4 s although a leader had vouched for it. The second restart took the majority, and with it the leader's word.

**Fix.** Under a leader, a start waits only if its log has no entry of its own term, as after a run that died before an election ended.

**Cost.** While a member is down, another that keeps dying just after an election can unseat the leader again. That ends when it stops dying, and needs no operator.

**Test.** `TestTwoMembersRestartInTurnWhileAnotherIsDown`.
[A later fix](dying-member-unseats-leader.md) replaced this one, and has no such cost.
