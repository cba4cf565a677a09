# No fence lifts a trace

## The problem

A Prepare carried its name's `From`, and a guest dropped every trace of a call that began before it. So whatever moved a fence spoke for uses that the home might have lost. [Model testers found](traces-go-home.md#a-mark-must-not-claim-too-much) that a thaw, a refill, an import, a resolve and a copy each did so. Each fix had added a rule, and two ways were still open.

## The rule

A trace bars its name until its own end, or until its use is erased. The bound of an erasure comes from the erased outcome's stamp, and not from the time of the command. It has a row of its own, which no fence replaces.

That deleted the two meanings of `From`, the rules for an end that was put off and for the end of a refusal, and the copy's search for overtaken uses. It also closed an exception: erasing an earlier use lifted the trace of a later one that was lost.

## Three things that "lift nothing" would have broken

**A name that is used again at once.** A trace ends a minute after its keep, to allow for the wait for the outcome and for fast clocks.

| Option | Why not |
|---|---|
| Wait out the minute | The API says that a call which begins after the end applies again |
| The guest offers a later beginning | A client takes one offer, and the home may need that. A request without a client would fail |
| The Commit brings the exact end | Changes the stored decision, so it does nothing at level 2 |
| The guest drops the minute by itself | After a loss, a delivery from a fast clock pays again up to a minute before the end |
| **One bit in the Prepare says that a use has just ended** | Chosen. The guest then drops the minute, but never for the traced call, and never before the keep has passed by the home's time |

Release 0.7.0 ignores that bit, so a guest whose head runs it does wait out the minute. What is left: if a loss is followed by a thaw or a copy between a Prepare's keep and its outcome's, a delivery in that same span runs. The span is as long as the commit waited for its votes.

**Names that an older release has freed.** Their traces have no end, and only the remnant tells of the erasure. A remnant's shape does not tell an erasure from a copy's fence, and 0.7.0 reads no third number. So a remnant for good in the old bytes keeps its old meaning, and a new one ends with a padded number, which 0.7.0 reads as the same. What an older release has lifted wrongly stays lifted.

**A call that did not say when it began.** Its traces have no end, since an undated repeat may come at any time. So the end of that use erases them, up to the time of its own outcome. A shard that is unsure does not, since a use that it has lost may be earlier. The name then stays barred in those guests until an operator erases a later use.

Deleting the traces in the guests was the other way to erase. It needs every guest to be up, a verdict may have only the starts of their names, and the command of 0.7.0 would not do it.

## What is left

Three ways to pay twice had only been read from the code. Tests now show all three. They are [closed after a forced recovery](a-home-that-has-had-a-loss.md), and are [a known issue](../docs/decide/known-issues.md#doubled-writes) where an import has made a home older than its guests.

| Way | Why it stays |
|---|---|
| The span of the votes, above | Only the Commit could bring the exact end. The test holds the guest to the keep from the Prepare |
| The end of an undated use frees a guest that comes back later | An erasure is one bound, so it covers all earlier uses. To erase just one, the Prepare needs a second number. Or such a trace needs an end and no deadline, which is a new bit in each hold |
| Erasing an ID from below level 2 frees a later, lost use | That outcome has no time, and no shard keeps the time of its upgrade |

The test of the second found a fourth. An unsure shard still erased at the end of a use that was older than its gap, although it may have had an earlier gap too. That exception is deleted.

The same single bound leaves two kinds of names barred, which a model tester found. An unsure shard cannot free an undated use. And a restore's fence replaces a remnant of 0.7.0, which is the only record of its erasure; a step under a lock reads no row, so it cannot keep that. Both are refusals, and an operator can free the name.

## A wrong guess

The first version joined an erasure's fence with the present one. That can hold an end which is yet to come, after a call from a fast clock, and so barred the name without an offer. Ten of the simulator's first 74 seeds showed it.

## Cost

A name with a remnant for good reads one more row, and an erasure with guests writes one more. An erasure now reads the remnant. None of that was timed.

## Two seeds that were the model's fault

Seeds 300015398 and 300066766 of 670ee62b got `INVALID` where the model wanted `TOO_OLD`. The first guess was that `ids.Judge` and the model test in different orders. They do not. The model took the answer for an undone commit to mean that its ID had expired, since it was old enough, and forgot the body. It now tells the two apart by the message, so that answer needs an undone commit at any age.
