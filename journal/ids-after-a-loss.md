# What the rules for IDs serve, and what a loss does to them

**Superseded in part.** A shard now [learns what its guests applied](traces-go-home.md), and goes by the clock only if that check has a gap.

1. **A missing ID proves something only about a call that began after the ID could last have gone.** Any other call is too old to tell. The window's edge, marks, stand-ins and the time of a loss all say when that was.
2. **An outcome goes only to a call that could have run when it was made.** The stamp keeps those bounds.
3. **Bounds only rise, and go wherever the effects go.**
4. **A mark says that the home knows what became of the earlier calls.** Only that lifts a guest's trace, so a home that may not know must not write one.

The first fix for resolves broke the fourth. This one treats a loss as the first rule does: any ID may have gone at that time.

| Choice | Why |
|---|---|
| A commit within one partition still runs again | All its effects went with its ID |
| Runs are barred up to the recovery, and cancellations for a minute more | A clock may be a minute ahead, but that minute would stop every trade of the shard. Traces stop a fast clock's retry with the same guests |
| Only `accept-loss` counts | At first `recover --without` and `destroyed` did too, since the other folders may be older copies. `TestPromisesHoldUnderFaults` then failed with 6,603 violations: after a blackout with one node away, which loses nothing, no resolve settled its ID. So if those two do go on from older copies, only traces stop a retry |
| Nor does a rebuild | It would leave every shard in doubt for good |
| An idle shard logs the loss in an entry without an issuer | A backup or a rebuild may come before its first write, and so may a refill |

## What stays open

A *new* call under a lost name looks like a first one. So does a request without a time. If it names no guest that has a trace, it runs, and its own resolve says `CANCELLED`. These ways to close that were weighed, and not built:

| Option | What stands against it |
|---|---|
| Bar all named updates after a loss | It never ends |
| Give the home its IDs back from the guests' parts, as `half-applied` finds them | The shard must wait for a scan of all others. Parts do not say when an ID ends, and are kept only up to a size. A shard with such rows takes no refill |
| Each home has a fixed witness partition, a guest of all its commits | It is exact, but adds a guest to every trade |

The rule by the clock has since been replaced: see [traces go home](traces-go-home.md).
