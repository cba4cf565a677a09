# A new leader, or a second rollback, undid a choice between two histories

Area: recovery. State: fixed with a limit.

**Found by** a model tester, in the fixes for [a rebuild's choice](rebuild-picks-closed-chain.md). In both cases the shard served the wrong history, and the other's writes were kept under an alarm.

| How it showed | Cause | Fix |
|---|---|---|
| The leader changed before `accept-loss`, and the given-up nodes returned before the chain had opened | Only memos were asked whether the chosen epoch had opened, and a later seal replaces that in a memo | The copies' reports count too |
| The members went back to their old folders again, and were rebuilt | Only emptied members took the nodes' word that a chain was closed | Every rebuild does |

**Left.** By reading, a further leader that hears the given-up nodes before any chosen one can still turn to them.

**Tests.** `TestANewLeaderKeepsToTheChosenHistory` and `TestMembersThatGoBackAgainReopenNoClosedChain`. **Cost.** Beside a closed chain, a rebuild waits for every absent node in each shard that was resumed.
