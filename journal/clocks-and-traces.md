# Wrong clocks in the check, and traces of undated calls

## The problem

Model testers gave one process a wrong clock, and a write ran twice. They also showed both sides of a guess: a home that frees its guests pays twice if its rows are older, and one that does not bars a name. The aim was that no process's own clock lets a write run, with no new record, so that a cluster has the cures before `catena upgrade`. None of the options that lost was built.

## The time of a loss

It must not be early, or a lost call passes a gap. It must not be far ahead, or new calls are barred.

| Source | Why not |
|---|---|
| The shard's time | It stays ahead for a day after a leap of seconds. With one member down, one slow member makes it early |
| The head's clock | One clock |
| The later of the head's and the members' | A fast head bars calls for hours after it is set right |
| The middle of the three | A slow member also holds the shard's time back, so it has two votes |
| Lower the stored time once it is seen to be ahead | Needs a record, and a short step back of the clocks would lower it for good |
| **The later of the two, unless most members and at least two are behind the head** | Chosen |

`feed.Agreed` takes the slower of two members, which is right for ending things. `feed.Unpassed` is its mirror. The cluster's time does not use it, since one fast machine with a node and a member could then drag a shard's time ahead.

A name's keep starts at the same time. That alone would have been a step back: if most members are behind and the head is right, the name would end as soon as they are set right. A fast head and slow members look alike, and only the caller's clock tells them apart. So a call that sides with an outvoted head is retryable. Keys still go by the later clock, since a late key does no harm.

## Expired IDs in the check

Adopting every part would need no clock, but a shard that has lost everything would store 72 hours of dead IDs. So the job still skips them, and the check's end raises the shard's edge past the newest. A wrong clock can then only make an ID too old early.

## The trace of an undated call

| Option | Why not |
|---|---|
| Refuse a keep with guests and no `began_at_ms` | Stops JSON callers that never use a name twice |
| Never free it | Bars such names in every cluster |
| The Commit brings the exact end | Needs a new level |
| **An end as for a dated call, and a row that stays for good** | Chosen. A trace already bars every undated call while its row is there |

An earlier entry rejected this for needing a bit in each hold. But older programs ignore that bit. They only give the row a deadline.

That deleted both `afterLoss` parameters and `WithoutFence`. The erasure at an end is left only for outcomes from below level 4.

## Behind a gap

A named update takes an offer, so barring the minute after the loss costs the clients one round trip. An expiring ID takes none, and that minute would fail every `Update` after many harmless recoveries. So those still pass.

The first plan was to refuse undated updates for good. The manual's own loop has no `began_at_ms`, and an import carries a gap along. They are refused for an hour, as beside a remnant.

## Three wrong guesses

A model tester found each in the first version.

- **That an old undated name could stay barred.** It showed in [a plain upgrade](bugs/upgrade-bars-an-undated-name.md). The mark that replaces the old rule goes by the level, since a new home can have a guest that still runs 0.8.0.
- **That a head which nobody outvotes is rare enough.** A cluster with one member has [only such heads](bugs/fast-head-dates-a-gap.md).
- **That every call should wait for the check.** [That cost too much](bugs/down-shard-stops-all-updates.md), and the new date made it needless.

## What is left

- **A head of 0.8.0 gives a lasting trace a deadline,** if it settles a newer head's hold or runs a check. An undated repeat could then run over an hour after its name's end, if the home has lost the remnant too. That was only read.
- **A new delivery behind a gap.** No time tells it from a new name. Asking all shards at each call needs an index from a trace's name to its partition. Copying all traces into each unsure shard has no bound, and they could not move with their homes. So a trace must name its home, and the check must read the guests' rows. That needs a level, and a way to list a shard's traces without a cut, since cuts wait for checks. The home's row has the same name as the guest's, so the home is all that it lacks.
- **A trace's minute serves both the votes and a fast clock.** A guest could also go by the home's time. But a call that is refused for that could run on its next attempt, and `TOO_OLD` says that it will not. It needs the exact end.

## Tests that changed

Nobody else has checked these.

| Test | Change |
|---|---|
| Four marked cases in `lift_limits_test.go` | They now demand the right answer |
| The simulator's model | **Weaker, with the product.** It allows a refusal at exactly a minute ahead, and the two new refusals of named updates behind a gap. A name's least end goes by the members' clocks |
| The simulator's check of alarms | **Weaker.** See [the seed](bugs/seed-blames-an-honest-alarm.md) |
