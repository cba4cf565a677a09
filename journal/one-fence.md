# One fence for each name, and one function that judges a call

## The problem

Three bugs had one cause. A repeat that asked for a longer keep ran again once its mark had gone. A retry from a fast clock got the outcome of the name's next use. And a plain resolve's mark ended after an hour. Marks, stamps and keeps each judged a call's beginning in their own way, in four places that could each make an offer, and thirteen files held rules that `execution.run` called in turn. Every earlier fix had added one more, and a third of the new bugs had come from fixes.

## The rule

A name has one fence, `(Gone, From)`. An outcome's stamp keeps the fence that it was made behind. Without an outcome the fence is the mark's, with `From` raised to the shard's earliest call, which rises whenever a mark with an end is dropped or loaded. So safety no longer rests on the keep that a caller asks for.

`ids.Judge` maps that state and a call to an answer, an offer and a mark to write. It reads no row and no clock. The store gathers its input in `judge.go`, and logs what it says. The end of a row and an operator's edits stay outside, since they change the state that is then judged.

| Option | Why not |
|---|---|
| Names are never reused | Breaks daily rewards, and keeps every hash for good |
| One keep for the cluster | Payments need "for good" beside short keeps |
| A beginning never moves | Every name is barred for a minute after `forget-ids` |
| A replay lengthens the mark | Misses a repeat that has not yet arrived |
| A replay never writes | A fast clock's call doubles |

The price is that a first call which is over an hour old can get an offer where it ran. Once nothing of a name is left, it has the state and the bytes of a late repeat.

## A plain resolve of a name that has gone

The trial let it write an erasure's mark, which ends after an hour, and relied on clients to take one offer only. Both halves were dropped.

- An undated call that such a resolve had stopped ran an hour later. The mark now stays for good, as a plain cancellation does. The name can still be used, by dated calls.
- The clients of 0.7.0 take a second offer, and so would have passed the resolve. The mark therefore still counts every call up to the earlier offer as a repeat. The clients take one offer at most as well.

## What went before level 3

Level 1 left no mark at an ID's end, and level 2 dropped marks without raising the earliest call. So a shard's first entry of level 3 raises that past the shard's last time, and so does the restore of an older backup. Every replica derives it from the entry's level. A record would have had to precede every kind of entry, and an idle shard's first call would have been judged without it. A shard that begins at level 3 has no earlier time, and raises nothing.

That first broke the replay of old expiring IDs. A raised earliest call was taken for a sign of a partition's restore, and an ID past its window by an hour was then too old, in case its tombstone had ended. That rule was older than the one by which a tombstone's end moves the window's edge, and is deleted.

No program can stop an undated repeat of an ID that went below level 2, since nothing of it is stored.

## A partition's own credit

Two credits did not clash, whoever made them. But a credit in the call's own home takes its version at once, while a held one takes its version when the home's word arrives, which is after its caller was answered. So a later credit could pass it, with no fault. An own credit now counts as a write: it passes votes that have not left, and waits for the others. Prepares wait behind it, so it does not starve.

With 32 callers crediting one counter as a guest, and syncs of 1 ms, both programs made about 4,200 commits a second. Eight more callers then credited it in its own partition:

| | Guest credits a second | Own credits a second | Longest call |
|---|---|---|---|
| 0.7.0 | 4,227 | 1,904 | 18 ms |
| With the rule | 3,535 | 888 | 17 ms |

So an own credit takes as long as a guest's, and nothing starves. That is one run of each, on three cores of a crowded machine.

Two held credits of different homes still reach the feed in either order. To order them, a guest would wait for the earlier one's home, and one stalled shard would stop every trade that pays a fee.

## The simulator

It now sends repeats with any keep, and no longer lets a repeat from a fast clock have the next use's outcome. It had excused `TOO_OLD` for any call that was an hour old. It now wants a departure or an upgrade that explains it, and an offer for every call that began after the name's last use went.
