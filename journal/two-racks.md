# A chain needs two racks

## The problem

An outside check of d587147 stopped two of three racks while the membership service kept its quorum. The third rack's nodes stood in for the others and took writes. After the grace period they filled their gaps, and the chains counted as whole. The loss of that rack then took 5,757 of 9,063 acknowledged trades.

Racks were only a cost in the choice of a node. `min-copies` counted disks, and three disks in one rack passed.

## The rule

In a cluster of three racks or more with a `min-copies` of two or more, no chain whose members share one rack is formed, opened or taken for whole. Repairs, moves, recoveries and first chains all end in one function, so the refusal is there. The rest is there so that a chain does not wait needlessly: the spare is taken from another rack, a surplus member stays while it is the second rack, a home never lies in one rack, and a cut costs the member that the chain can do without.

Joiners count, since they log every new write. Older writes were in two racks when they were acknowledged, and those copies stay until the chain is whole.

## Options

These were weighed by argument. Only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| Which racks count | Those with a live node | That is the fault: the failure lifts the rule |
| | Those with a disk not declared destroyed | `destroyed` is the usual way to hasten a rebuild, and would turn the rule off unnoticed |
| | Those in the map (chosen) | Only `remove` lifts the rule, and that is a decision about the cluster's shape |
| How many a chain needs | As many as `min-copies` | With three of each, the loss of one rack would stop everything |
| | Two (chosen) | It survives any one rack |
| Two racks | The same rule | The loss of either would stop all writes, so two would be worse than one |
| An open chain in one rack, from an earlier release or from before the third rack | Seal it | It stops reads too, and makes joiners of all but one member, for no further copy |
| | Give it a member of another rack at once (chosen) | New writes are safe after one epoch. The copy is throttled as usual, because a new rack's first node may be owed every shard |
| When old copies go | Once the chain spans all the racks that it could | A rack that is full of old copies could never get room for the new ones |
| | Once it is whole in two (chosen) | A chain in two racks of three is still shown, as crowded |

A chain that is short of nodes looks for one at every heartbeat. That would have each of thousands of waiting shards search all nodes, so the leader notes instead whether two racks have a usable node, and decides all shards again when that changes.

## What a rebuilt service knows

It learns racks only from the nodes that report. At first the absent ones counted as one more rack, so two absent racks of three lifted the rule. Counting each absent node as a rack kept the rule, but the simulator showed clusters that never had it waiting for a second rack. So each node stores the number of racks in its folder. Absent nodes each count as a rack only if that was three or more.

## Nodes without a rack

At first they shared a rack of their own. One machine that was set up without `--rack` then passed for the second rack of a chain, wherever it stood, and for the third of a cluster that had two. Now it counts for none, and takes a place in a chain only beside two racks.

## Evidence

| Check | d587147 | With the rule |
|---|---|---|
| Real processes: six nodes in three racks, and two racks killed | The write is acknowledged | It waits, and says why. One node of a second rack ends the wait, and later writes outlive the first rack |
| The simulator's check of racks | 115 of 5,000 seeds fail | None of 50,000 |
| Nine nodes that d587147 left with whole chains in one rack, started with this build | | The shards wait for a second rack, and then spread over all three with their data |

The first version of the test on real processes put `--timeout` before the command. It took the usage error for a write that was held back, which showed when d587147 got past that step. It now requires a retryable or an unknown outcome.

The simulator's operator needed one new step. When destroyed machines leave one living rack of three, it removes them, as the docs say.

## Chains that were open in one rack

At first an open chain in one rack ran on until a node of another could join. That happens when the third rack's first node fails or has no room
while the second rack is down. A state from before the rule can have one too, until a member restarts. It is the very loss that the rule is for, so such a chain now stops.
A seal would have left it with one full member. The service publishes the same members under a new epoch instead, and never opens it. That stops reads too, as any wait for a rack does.
