# Keeping a shard to one history

## The problem

Model testers lost confirmed writes in four ways, each with a script on real processes. All four came from rules that guessed when a wait could be spared.

| What happened | The guess |
|---|---|
| After the service and a move's source went back to older folders, 8 of 16 partitions read stale and lost writes, with no command given | A shard's own members are enough to trust its record |
| `accept-loss` chose one of two histories, and the shard opened on the other | A higher position is more of the same history |
| A rebuild with a truthful `--stopped` opened the older history | A stopped node matters only if a record says that it missed a resumption. Emptied members have no such record |
| The last copies of writes from 0.2.0 were erased | The node's record tells which release wrote its folder. Another folder overwrites that |

## A restarted service hears from every chain

| Option | Partitions of 24 that serve after a power cut with one dark node of six | Verdict |
|---|---|---|
| As before | 9, 13 (resharded) | Loses writes |
| Wait for every member of every chain | 0, and all count as forced | Too dear for the commonest disaster |
| One node of each chain | Not run | That node may have been down during the move |
| One fewer than `--replicas`, with their disks | 14, 11 (resharded) | Chosen |

The counts differ from run to run, since placement is random. In the last row exactly the shards of the dark node wait, as before.

The rule counts witnesses, and not absent nodes. "All but one" would let one node speak for a chain of two, or none for a chain of one, and would take an emptied disk for a witness. A short chain so has no member to spare. That costs little, since a chain is short only when no other node can join, and the dark node is then in most chains.

**A move takes no epoch,** so in a cluster that had moved ranges before the copy, no memo halts the service. Stale reads showed even when all nodes booted at once. The options were these:

- **Survey after every power cut.** The trial patch did this. A survey needs an answer from every shard, so one dark node would close the whole of any resharded cluster.
- **A new epoch for each spell of moves.** Memos would then be proof. But the first steps of a move live in the head's memory, and every move would pause calls. Not built.
- **Look at the range tables in sealed replicas' reports.** They cover only what the database has absorbed, and a recent move is only in the log. Not built.
- **A digest of the map's ranges and spells in each folder.** Chosen. A spell is published before any range changes hands, and the node stores the digest at once. The other facts in that file are stored every 500 ms, which is longer than a small move. A digest cannot tell newer from older, so a difference causes a survey and no halt. Any node can be the witness, not only the target's.

A model tester broke the first version: a node stored the old service's layout from its first map, so a second restart erased the only evidence. A run now stores a layout only from inside an open chain, and by then the service has recorded the doubt for every shard that restarted.

The next tester paused a member, let it be replaced, and took only the service back. The sleeper passed for a survivor, which needs no witness, and its shard served stale reads. So the rule has lost that exemption: a chain without its witnesses takes no new members, whoever is running. The price is a `recover --without` if two members of a chain are gone just as the whole service restarts.

`doubtFormerOwners` was to go, and stays: it still closes a source if the witnesses had all missed the move.

## A word names a history

`Reach` was in the replicated record already. A word now stands only while the best ending contains that entry. `gaveUp`, `hasOpened`, `otherHistory` and the second meaning of `Without` are gone. They had guessed whether a word was a choice, from one leader's memory.

The price is that given-up nodes which return before the shard opens can make the word lapse. So `accept-loss` waits for the opening, and fails on a lapse. It is refused while reports are due, since it would be bound to nothing. The client repeats such a call for 3 s, as it does one that a change has overtaken.

A model tester killed the chosen nodes just before the command. The word was then bound to no entry, which every history contains, and the shard opened on the one that was given up. A word for the empty history now lapses when any other turns up.

The next one held up the command's own look at the status, while the nodes changed sides. The service refused the call as overtaken, and the client renewed it. It no longer does so for a rebuilt shard once a node has returned. Nodes that change sides before the command starts still make it a word for the other history. The whole cure is a command that names its history, and was not built.

## A rebuild waits for every stopped node

`recallClosures` and the closures in a registration are gone. The price is one `recover --without` after a rebuild with `--stopped`, also for chains that have kept running.

An added shard that no memo knows to have opened needs no witness. It owns nothing, and a range that it was given all the same shows as lost. The simulator's operator no longer accepts that loss.

## Copies of 0.2.0 are known by their folders

A copy that has taken part in a chain and has no memo raises the alarm, whatever its node has run since. It is judged once in a session, so that a node which rejoins and later leaves raises none.

The first version raised a false alarm for a current copy that had lost its memos, which a scripted simulation showed. A copy from after a recorded rift is now exempt.

## Found on the way

- **Seed 1887, of the first 3,000.** After a rebuild, a joiner whose database was older than its chain's trimmed table counted as a second history, because its chain had kept running. It was the same chain, so the shard waited for a choice that did not exist. `TestAJoinerWithAnOldDatabaseIsNoRivalOfItsOwnRunningChain` has the rule.
- **`TestReplaceMember` found no leader once, at a load of 300.** It had stopped the leader 35 ms after `replace-member` succeeded. The command returned during Raft's joint step, in which a quorum needs both old members that are left. That is the likely cause, and `TestAReplacementDoesNotSucceedHalfway` shows the early success. The command now waits for the step's end.

## What no program can cure

- The service and the source go back, and every node that is heard has missed the move, or has gone back too. Every running byte then equals that of a power cut at the time of the copy.
- Damage just before entries that 0.5.0 spilled. The files equal those of a power cut with one bad block among uncommitted entries. It takes more than f harmed disks, and the writes are kept under an alarm.
