# A home that has had a loss frees no guest by a guess

## The problem

[Three ways to pay twice](no-fence-lifts-a-trace.md#what-is-left) were open after a forced recovery. In each, a home freed a guest's trace on the strength of a use that it had, and the trace was that of a use which it had lost. Each was an allowance that is right only while the home knows every use.

## The choice

A home that knows of a loss gives those allowances up. No record, message or stored byte is new, and a shard that knows of no loss decides as before.

| Allowance | Given up | Price |
|---|---|---|
| The end of an undated use erases all earlier traces | After any loss. It used to take a gap, but a guest can come back after a complete check | That name stays barred in its guests until an operator frees it |
| The erasure of an outcome without a time erases all traces until now | After any loss | The same, if that commit has a trace |
| A name's last end takes the minute off a trace | For the traces that a check has brought home, and behind a gap for the guests' own too | A minute's wait for the same guest. After a complete check that is once, for the names that it found. Behind a gap it is for good |

A loss counts from when the service names it, and wherever the shard's rows go. One partition's import sent its line for the loss along with its IDs, and an ID that had expired meanwhile could overtake it. The import now waits for that line.

## Options that lost

None of these was built or timed.

| Option | Why not |
|---|---|
| Count every check as having a gap | It would also close the import by the command of 0.7.0. But no recovered shard would ever again cancel a name for a plain resolve, and every commit with guests that was under way would be refused |
| A guest's head refuses the old command's import | It knows only of its own shard's losses, and both commands send the same calls. It needs a new fact in every configuration, and a mark in the calls |
| Refuse undated calls with a keep and guests after a loss | It would stop callers that never use a name twice, to help those that do |
| Give such a call's trace an end | After a second loss, a late repeat would pay twice |
| Behind a gap, wait the minute only until the call's keep has passed since the loss | A delivery may ask for a shorter keep than the lost use had |
| The guest counts a keep from the Commit | A name that is used again at once would be refused in every cluster |

## What is left

- An operator can import a home from an earlier time than its guests. No shard knows of a loss then, so all three ways remain.
- The import by the command of 0.7.0 remains.
- The trace's minute serves both the wait for the votes and fast clocks. So a delivery from a clock that is a whole minute fast passes it early, by as long as the votes took. That was read from the code. By its own date, such a call began a minute after the end.
- A name that 0.7.0 has freed can still be barred again. An imported remnant has only a hash, from which the name of the erasure's row does not follow. And each fix for it frees more traces, which is the dangerous direction.

## Tests that changed

Nobody else has checked these.

| Test | Change |
|---|---|
| The three marked tests in `lift_limits_test.go` | Each now demands the refusal after a loss, and then a way to use the name. Their forms without a loss stay marked |
| `TestJudge`, "one whose name has ended after the trace's keep" | It wants a refusal, where it wanted a run |
| The simulator's model | **Weaker, with the product.** Seed 1957, one of 3,000, met the new wait. The model excuses it only behind a gap, with the guest's message, and within a minute of the end of an applied use with guests. What may run is as strict as before |
