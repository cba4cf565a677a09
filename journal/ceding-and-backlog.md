# Ceding to a standby, and an archive's backlog

Both faults had one shape. A promise about an archive rested on something that a command had only observed, and that could change without anyone's word.

## A promotion fences the old cluster

A model tester sold one sword twice: freeze, `promote`, `thaw` in the old cluster, and a sale in each. It needed no race. Even without a thaw, the frozen cluster showed the sold sword with HTTP 200. `promote` only looked at a freeze, which anyone can undo.

| Option | Verdict |
|---|---|
| Look at the freeze again after the standby has opened | It narrows the race, and does nothing about a later thaw or about reads |
| Have `promote` retire the old cluster | That needs every server, and undoing a drill means a visit to each machine |
| A new kind of switch in each shard's log | Chosen. It needs only the chains, and the count of switches already orders it against thaws |

`Cede` names the count that the inquiry saw before it read the feed. So it takes effect only if no thaw came in between, and the command demands exactly that count plus one. The membership service remembers it beside the last freeze, so a shard that loses its data cedes again.

- **It comes before the closing entry.** The other order can leave a closed archive beside a thawed cluster, whose new writes could then never reach the standby.
- **It comes after every refusal.** The first sketch ceded while it was still collecting doubts, so a promotion that was then refused had stopped the old cluster's reads.
- **The reason is `NOT_RESTORED`.** `FROZEN` tells a client that its ID has no outcome, which a shard that replays nothing cannot say. A new reason would be clearer, but released clients would retry it until their deadline. The message says what has happened.
- **Holds still settle, and the feed, backups and exports go on.** After `--accept-loss` they are the only way to the writes that the standby lacks.
- **An archiver cedes its cluster,** and a service restarts that command without end. So a take-back must be remembered. A flag would also silence the next archive's command, and a list of heirs grows. Each shard stores the time of its last take-back, and an archive that ends before that time has no say.
- **`thaw` looks at all shards first,** but for two seconds only, and goes by the status for the silent ones. Waiting for all would let one dead chain keep the rest frozen.

**A wrong guess:** the plan was to delete the receipt, and to record the proof in the closing entry, since a fence does not decay. We wrote that, and took it out again. The closing entry comes before the standby opens. If the promotion is given up there, and the old cluster is taken back, takes writes and later dies, a new `promote` would find the old proof and report no loss. So the receipt stays, and is written only once the standby is open.

No program can stop a returning cluster before its archiver runs.

## The backlog is data

With 2.5 MiB of live data on disks of 400 MiB, the feed's history alone made the disks `low`. The rule "writes come first" then dropped 70 s of confirmed writes that no archive had. And the shards stored one maximum for all archives, so the slower of two lost writes with room to spare.

With a finite disk, either writes or the backlog must give way. A refused write is retryable and loud, while a dropped backlog shows only on the day of a restore. So the rule for `low` is gone, and each archive has a slot. The price is that a long outage of the store can stop writes.

- **The way out is `feed --release ID`.** `feed --keep 1s` works too, but takes the history of every consumer and of the other archives with it. A change of settings forgets the slots that have lapsed, or the return to a long `--keep` would bring an abandoned archive back.
- **The command enforces the limit of four,** and the shards store whatever they are told. A shard that ignored a fifth would leave that archive unprotected without a word.
- **A release replaces what the head has heard and not yet logged.** Otherwise the last word of a command that had just stopped could undo it.
- **The old alert took the newest time of any archive,** so it could not see the slower of two. The heads now report a backlog to the service.

## Two leads

- **`feed --off` dropped what an archive lacked,** and exited with 0. The test of gaps made its gap in just that way. Each shard is now turned off only if it has no slot. A shorter `--keep` still gives a backlog up, since `--keep` is the stated bound of the promise.
- **`retire` was audited only afterwards.** Its handler had no line of its own, and the general one is written when a handler returns, by which time the server has stored the order and begun to stop. It now writes its line first.
