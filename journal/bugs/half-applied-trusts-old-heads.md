# In an upgrade, `half-applied` misjudged a restored partition

Area: upgrades. State: fixed.

**Found by** a model tester.

**How it showed.** Its verdict changed with each node that was upgraded.

**Cause.** Heads of release 0.6.0 send no receipts of restores, so undone parts counted as applied.

**Fix.** The command refuses while such a node runs, and names it.

**Cost.** It waits for the last node's upgrade, and needs the membership service's status.

**Test.** `TestOnlyARunningNodeOfTheLastReleaseBarsACommand`.
