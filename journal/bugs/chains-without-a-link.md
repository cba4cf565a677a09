# Two chains with no link between them could not trade

Area: several partitions. State: fixed.

**Found by** a model tester of [the fix for a head that is cut off](head-cut-from-another-chain.md).

**How it showed.** All nine links between two chains were cut. A seventh node reached both, and the status said whole. Their trades ran out of time for as long as the cut lasted.

**Cause.** Only members of the two chains carried letters.

**Fix.** Any node now passes a letter on, with or without a replica. A head that reaches none of the other chain gives each letter to a node outside both, as well as to its follower. It draws that node anew each second, since nothing tells it which one gets through. In the finder's script only the first trades then took over a second.

**Cost.** While a chain is out of reach or down, the letters for it are sent twice, and each head that has some may open a link a second. It needs level 2.

**Test.** `TestANodeWithoutAReplicaCarriesLettersBetweenTwoChains`.
