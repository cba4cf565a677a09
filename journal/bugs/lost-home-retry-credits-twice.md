# After the loss of its home, a retry credits a guest twice (open)

**Found by** a model tester.

**How it showed.** All disks of a commit's home were lost, and the operator ran `accept-loss`. The retry gave the guest 200 gems for 100.

**Cause.** Only the home remembers an ID, and it was lost with the home's part.

**No fix yet.** These were worked out on paper, and none was built:

- Each guest keeps the ID too. That adds a row and a lookup to every guest's part, for good if the ID is named, and every end, erasure and restore of an ID must then reach the guests. The retry still cannot be finished, since the home needs the guest's first result and moved values.
- The recovered home learns the IDs from the parts that the guests keep for `half-applied`, and answers them as too old to tell. That costs a trade nothing, but covers only 72 hours, and the shard must stay closed until every other has answered. It is the one to try.

`half-applied` names such a commit, before the retry and after.

**Test.** `TestARetryAfterTheLossOfItsHomeCreditsTheGuestOnce`, marked as a known bug.
