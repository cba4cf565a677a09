# After the loss of its home, a retry credited a guest twice

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** All disks of a commit's home were lost, and the operator ran `accept-loss`. The retry gave the guest 200 gems for 100.

**Cause.** Only the home remembered an ID, and it was lost with the home's part.

**Fix.** Each guest keeps a trace of the ID. It looks for that before every part, and answers "too old to tell" if the home's mark does not account for it. See `trace.go` in the store.

At first a guest looked only if the home knew of a loss. A model tester found four ways for that knowledge to go missing: a move or a backup before the next write, an archive, and the backup command of 0.6.0. The trace also had the time of its settlement, so a fast clock passed it and a late guest barred a forgotten name. It now has the call's beginning.

I first spared trades the trace, and turned away every expiring ID from before a forced recovery. `promisecheck` failed: `recover --without` mostly loses nothing, and sound calls were too old within their window.

| Weighed on paper | Why not |
|---|---|
| The time alone, for named IDs | A payment that is delivered again is a new call, with a new time or none |
| The home learns the IDs from the parts that `half-applied` reads | Those last 72 hours at most, and the shard would wait for every other |
| The retry finishes the commit, and leaves the guests out | The operator may have repaired it by hand. The home may now refuse its part, and the guests' results and moved values are gone |

**Cost.** A commit looks up one more ID in each guest, and records one in each that it changes, which was not timed. Commits from below level 2 are not covered, nor is a rerun of an update that names other guests. A resolve names no guests, so it cancels the lost ID.

**Tests.** `TestARetryAfterTheLossOfItsHomeCreditsTheGuestOnce`, and `trace_test.go` in the store.
