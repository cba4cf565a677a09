# A thaw beside a retirement left a cluster that took writes with no service

Area: commands and monitoring. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** `thaw` succeeded while `retire` waited for a paused member. The members were then retired, and the nodes refused.

**Cause.** A node's consent bound it to nothing, and the members, which go first, cannot see a freeze.

**Fix.** Just before it orders the members, the command asks the nodes once more. A node that consents then refuses thaws for 7 s, which covers that order. Each member takes the first order only within 7 s of [a moment of its own](late-call-lapses.md) from before those promises, so a command that was suspended retires nothing. Later orders have no such bound, so the command gives them only once it has seen a member retired. My first form took any failure but a refusal for that, and a model tester broke it with a member that was down. My second gave up at one member's refusal while two others obeyed, which the next tester found. A thaw can still reach a cluster whose retirement was interrupted, or all of whose nodes restart within those seconds. `retire` then fails, no data is lost, and a freeze and the same command finish it. A record in every shard's log would close the gap, but would need a way to be undone, and a place in every path that carries a freeze.

**Cost.** One more round of questions, and a thaw waits for up to 7 s after a retirement that was given up.

**Test.** `TestANodeThatHasConsentedToARetirementThawsNothing` and `TestNoRetirementBeginsAfterTheNodesPromisesHaveRunOut`.
