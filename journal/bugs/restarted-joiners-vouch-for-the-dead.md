# A dead node never showed as down

Area: failover and repair. State: fixed.

**What was wrong.** A silent node is not down while a neighbour is in contact and does not accuse it. Neighbours were found by name. A chain's only full member died, and its joiners restarted. Their new runs watched nobody, and still counted. With no other member of the last open chain up, nothing ended that, and `catena destroyed` was refused for good.

**How it showed.** In one of some 400,000 seeds.

**The fix.** Only the run that the chain names is a neighbour. `TestADeadNodeIsDownAlthoughItsJoinersHaveRestarted` fails without that.
