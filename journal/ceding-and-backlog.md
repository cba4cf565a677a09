# Ceding to a standby, and an archive's backlog

Both faults had one shape. A promise about an archive rested on something that a command had only observed, and that could change without anyone's word.

## A promotion fences the old cluster

A model tester sold one sword twice: freeze, `promote`, `thaw` in the old cluster, and a sale in each. It needed no race. Even without a thaw, the frozen cluster showed the sold sword with HTTP 200. `promote` only looked at a freeze, which anyone can undo.

| Option | Verdict |
|---|---|
| Look at the freeze again after the standby has opened | It narrows the race, and does nothing about a later thaw or about reads |
| Have `promote` retire the old cluster | That needs every server, and undoing a drill means a visit to each machine |
| A new kind of switch in each shard's log | Chosen. It needs only the chains, and the count of switches already orders it against thaws |

The switch names the count that the inquiry saw before it read the feed. So it takes effect only if no thaw came in between, and the command demands exactly that count plus one.

- **It comes before the closing entry.** The other order can leave a closed archive beside a thawed cluster, whose new writes could then never reach the standby.
- **It comes after every refusal.** The first sketch ceded while it was still collecting doubts, so a promotion that was then refused had stopped the old cluster's reads.
- **The reason is `NOT_RESTORED`.** `FROZEN` tells a client that its ID has no outcome, which a shard that replays nothing cannot say. A new reason would be clearer, but released clients would retry it until their deadline. The message says what has happened.
- **Holds still settle, and the feed, backups and exports go on.** After `--accept-loss` they are the only way to the writes that the standby lacks.
- **An archiver cedes its cluster,** and a service restarts that command without end. So a take-back must be remembered.
- **`thaw` looks at all shards first,** but for two seconds only, and goes by the status for the silent ones. Waiting for all would let one dead chain keep the rest frozen.

**A wrong guess:** the plan was to delete the receipt, and to record the proof in the closing entry, since a fence does not decay. We wrote that, and took it out again. The closing entry comes before the standby opens. If the promotion is given up there, and the old cluster is taken back, takes writes and later dies, a new `promote` would find the old proof and report no loss. So the receipt stayed, written only once the standby was open. A second model tester then sold a sword twice by it: an open standby was given up, the old cluster was taken back and written to, and a new `promote` succeeded on the old receipt. Any stored proof decays in that way. The receipt is gone, every repeat proves anew, and one after `retire` needs `--accept-loss`.

We then held that no program can stop a returning cluster before its archiver runs. [One that has restarted now waits for it](restart-and-standby.md).

## A promotion has a name

The first fence stored a flag for "ceded", and the time of the last take-back. A model tester broke it in four ways:

- Standbys of two archives were both promoted "with proof", since the flag named no heir.
- A take-back outranked a later promotion. The archiver compared its time with that of the archive's last write, which is not the promotion's.
- A take-back at level 2 stored nothing and exited with 0. After the upgrade, the archiver closed the only live cluster.
- A shard from older folders served beside a ceded one, since each shard had its own flag.

Now each promotion has a name, and the state is a set of names, each with a mark for "taken back". A cluster is ceded while any name lacks the mark. The set only grows, so any two copies can be joined without asking which is later. The service joins what any record, report or folder's memo shows, and puts the result into every shard's configuration. A head commits what it lacks before any write, and no copy answers a read until it has applied that.

| Option for the name | Verdict |
|---|---|
| The standby's ID | A standby that was given up may be promoted again, and the old take-back would then cover it |
| The standby and the closing entry's number | The cede comes before that entry. A promotion that stops in between and is taken back would get the same name again |
| A count of cedes and take-backs for the cluster | It stays small, but a count from an abandoned history could outrank a newer cede, and open the cluster |
| A random name, kept while the old cluster shows that it stands | Chosen. Its worst case closes a cluster once too often: a repeat that cannot reach the old cluster takes a new name, which needs its own take-back |

The set is never pruned, because an old folder could bring a pruned promotion back without its mark. It costs about 40 bytes in each configuration for each promotion. A take-back of a cluster that knows of no promotion is refused, since it has nothing to name.

One gap remains. If the service is down from the cede until a power cut, only the logs have it. A shard that also loses its folders can then serve until another has applied its log. [The commands now wait for the service](bugs/freeze-reported-before-it-is-stored.md).

## The backlog is data

With 2.5 MiB of live data on disks of 400 MiB, the feed's history alone made the disks `low`. The rule "writes come first" then dropped 70 s of confirmed writes that no archive had. And the shards stored one maximum for all archives, so the slower of two lost writes with room to spare.

With a finite disk, either writes or the backlog must give way. A refused write is retryable and loud, while a dropped backlog shows only on the day of a restore. So the rule for `low` is gone, and each archive has a slot. The price is that a long outage of the store can stop writes.

- **The way out is `feed --release ID`.** A short `--keep` would take the history of every consumer and of the other archives with it, so it is refused while it would drop a backlog. A change of settings forgets the slots that have lapsed, or the return to a long `--keep` would bring an abandoned archive back.
- **The command enforces the limit of four,** and the shards store whatever they are told. A shard that ignored a fifth would leave that archive unprotected without a word.
- **A release replaces what the head has heard and not yet logged.** Otherwise the last word of a command that had just stopped could undo it.
- **An archive without a name has a slot like any other.** At first it was only the latest time of all archives, so a new archive erased it. The second design let the first archive that a shard heard of take it over. A released archive, or the first of two that had stopped together, then erased the other's backlog. Nothing says whose the slot is, so now only its age or `feed --release unnamed` ends it. That costs an upgrade step.
- **The old alert took the newest time of any archive,** so it could not see the slower of two. The heads now report a backlog to the service.

## Two leads

- **`feed --off` dropped what an archive lacked,** and exited with 0. The test of gaps made its gap in just that way. Each shard is now turned off only if it has no slot. The same check refuses a shorter `--keep`, except below level 3, where that is the only way out.
- **`retire` was audited only afterwards.** Its handler had no line of its own, and the general one is written when a handler returns, by which time the server has stored the order and begun to stop. It now writes its line first.
