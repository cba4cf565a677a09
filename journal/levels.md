# Upgrading node by node

## The problem

Every release so far had a server protocol of its own, so every upgrade stopped the whole cluster. A start also raised a folder's format at once, so one node that had tried a release could not go back.

Release 0.5.0 cannot be changed, and that sets the terms. It refuses any other protocol number. It takes an unknown kind of entry for damage. It ignores unknown JSON fields, and drops them when it leads or passes a status on. It stops at a change, snapshot or folder of a higher format.

## What says that a new form may be used

| Option | Verdict |
|---|---|
| Each link agrees on a version | An entry outlives its link: a joiner, a recovery or a program that has gone back reads it later. Rejected |
| Each chain has a level, from its members | Any node may have to stand in, so a failover would depend on which programs are left. Rejected |
| The level rises by itself when the last process is new | The last restart would end the way back, just when the new program first carries all the load. Rejected |
| One change raises it, on an operator's word | Chains run without the service. A node could be restarted with the old program before it has heard, on a folder that already has new entries. Rejected |
| A pin, and a second change once all chains' members have stored it | Chosen |

The pin uses the refusals that 0.5.0 already has. A node's folder, a member's log, the pinning change and all later snapshots have their usual format number plus the pinned level. So any later level, and a jump over several, needs no further code here.

## Decisions within that

**A node stores a map's levels before it acts on the map.** The first design had the leader refuse a node until it had stored the pin. A node with an empty folder cannot do that, since it is bound to no cluster before its first map. With this rule the second change need wait only for nodes that are in a chain already. A head takes the level from the map instead, [behind its configurations](bugs/deposed-head-uses-new-level.md).

**The leader goes by registrations, not by records.** A leader of 0.5.0 would drop the level from each record that it rewrites.

**A new cluster gets its level with its first placement.** The first version took it from the founding. That was wrong: members with empty folders also found a cluster when they only wait to be rebuilt, and would have pinned their folders above the level of the nodes' cluster. It also shut older nodes out of a cluster that new members had just founded.

**A folder can show a higher level than the service has,** after the members' folders have gone back. Its node would use that level. Refusing the node until `catena upgrade` is run would never end, since that command waits to hear from the nodes in chains. So the service pins the level again, unless an older node is in contact. A node also follows no member that does not know its folder's level.

**Release names do not tell programs apart.** Builds outside a repository all call themselves `(devel)`. So a status that has lost its levels on the way through an old node is fetched again from the leader.

## Measured

`scripts/upgrade.sh 70dad0d` ran six nodes, three members and the load on four cores of a busy machine. The load was Kestrel's shape at 5,000 trades and 15,000 calls a second. These are the longest waits of any call, in milliseconds. No call failed.

| Run | Forward | Half way back | Forward again | `catena upgrade` | Restarts at level 1 |
|---|---|---|---|---|---|
| Node by node, in memory | 69 | 175 | 77 | 37 | 152 |
| The same, with another seed | 80 | 69 | 132 | 48 | 35 |
| Rack by rack with TLS, in memory | 78 | 81 | 70 | 42 | 83 |
| Node by node, on a shared disk | 173 | 69 | 54 | 33 | 43 |
| Rack by rack with TLS, on a shared disk | **392** | 126 | 186 | 76 | 76 |

The one miss of 250 ms came while two nodes caught up at once, at a load average of about 45 on 32 cores. For a tenth of a second no chain answered. No probe ran beside it, so the cause is not known.

The same script at ac9a6901, alone on 32 cores and on a disk. No call failed, and every audit passed.

| Run | Forward | Half way back | Forward again | `catena upgrade` | Restarts at level 1 |
|---|---|---|---|---|---|
| Node by node | 39 | 49 | 42 | 33 | 42 |
| The same, with another seed | 44 | 33 | 40 | 25 | 24 |
| Rack by rack with TLS | 79 | 70 | 56 | 26 | 51 |

The part `kills` kept every promise in 327,487 calls.

A later run with TLS on crowded cores had one wait of 1.7 s, which was not traced. At 2e6ab068, alone on 32 cores and in memory, the longest waits of three such runs were 40, 33 and 195 ms, the last while the host stole a quarter of the CPU. On three shared cores one had 428 ms, when the median was over 100 too.

### Calls that failed on starved cores

One run of `upgrade.sh tls` on three crowded cores failed 106 calls, and did not record why. No wait passed 1.9 s, so none ran out of its 10. Its logs have nodes turning calls away for overload, three of them within the worst second, as a rack returned. A client then sheds the calls that it has queued.

The run now prints its errors. Each of these ran once, with the same seed.

| Cores | Failed calls |
|---|---|
| Three; two | None |
| Three, with 6 busy loops during the first step; with 12 | 5,029; 38,738. All were shed by the client, as retryable. None failed in the later steps |
| With 6, from the new program to itself | 36,440, of which 306 ran out of time |

So starved cores suffice, with no mix of programs. That the 106 were shed is inferred. Every audit passed. These runs came before [the fix for resends](bugs/resends-feed-their-own-queue.md). With it, one run of the last row failed no call, and the longest wait was 5.2 s. So resends may have had a part.

## A jump over levels

A build whose highest level was set to 3 upgraded clusters from level 0 and from level 1. The second found a fault: a node of level 1 that had been away stored the pin of level 3, and then refused its own folder before the service could tell it why. A node now stores no more than it knows.

## What is left

A source of copies at first did not ask for its receiver's level. [It now does](bugs/copy-above-the-folders-level.md).

## A check with the four released programs

A model tester filled clusters of 0.2.0, 0.3.0, 0.4.0 and 0.5.0 with 1,200 random commits each, on three nodes and four shards. They had named and expiring IDs, refusals, cancellations, and values up to 2 MiB. Each cluster was stopped in one run and killed in another.

Every key kept its value and version, and every ID replayed its outcome: at the first start of the new program, after `catena upgrade`, after a reshard and a kill, and in restores of the old backup and of a new one. The old exports imported whole, and the old certificates still served.

Each release's Go examples built against the new client and ran. So did the Node.js examples with their own stubs, except that those of 0.2.0 and 0.3.0 take a refusal for an unknown outcome. That is step 2 of the upgrade to 0.4.0.

One step was missing from the changelog. The `backup` and `export` of 0.5.0 work at level 1 until a key has a deadline, and then exit with 1.

## One level to run at

Levels 0 and 1 had 15 files and about 100 checks of their own, and each change to the log, the store or the planner had to keep them working. Now a cluster runs only at level 2 or above. The trap was that an old folder opens at level 0 or 1.

| Option | Verdict |
|---|---|
| Refuse old folders, and send the operator through 0.7.0 | Data of every release must open. Rejected |
| Each head writes at level 2, whatever the map says | Its chain could have an old program, on a folder with no pin. Rejected |
| Nodes hold back maps below level 2 | They would have to keep those configurations and hand them over later. Rejected |
| The service pins at its first start | Members that were all replaced at once would lock out old nodes that still run, with no way back. Rejected |
| The planner changes no chain until it has raised the level | Chosen |

A new run is in no chain until a configuration names it. So that one rule keeps every head from writing, and nodes need none.

The raise has the two steps of any upgrade, but cannot wait for a silent member of a chain: that node leaves its chain only by a change, and there is none before the raise. So it waits 10 s, counted again from each call of an old program. This takes an old node that is silent for so long to be stopped, as a full stop demands. A rebuild recovers every shard anew, so it puts level 2 in force at once.

Release 0.7.0 knows level 2 and can still run a cluster below it. So the refusals look at the cluster's level too, and not only at the peer's program. A node asks only the leader, since a follower may not have applied an upgrade yet.

A model tester ran one cluster of four nodes by hand with the released programs:

| Step | Result |
|---|---|
| A new node, then a new member, among 0.6.0, and among 0.7.0 at level 1 | Each stopped with the advice, and the old program ran on its folder again |
| All members new for 14 s, all nodes on 0.6.0 | Writes went on, the level stayed 1, and the members went back |
| A full start with one node away | Level 2. The shards of that node waited for `recover --without`, as after any full stop |
| A rebuild from the nodes' folders of level 1 | Level 2, and the old ID replayed |
| The command of 0.5.0 | A write, a backup and a freeze were refused as too old |

**A wrong guess** was that only servers' tests would notice. The fake nodes of the client's, the dispatcher's and the gateway's tests had all been at level 0, so those tests had never met a question for the map on a link.

The store's tests had made their old data with the old writers. They now replay logs that those writers recorded before they went, in `testdata/logs`.

`Assign` stays a record of the store. Only tests send it, but some do so to real nodes, whose replicas must decode it.
