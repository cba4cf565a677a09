# Features that meet in the simulator

Nearly every recent bug lay where two features meet, and the simulator ran them apart. Its runs now also have names that are used again, restores of partitions, cancelled moves, consumers that follow moves, and a standby.

## Choices

- **The model checks promises.** It remembers every use of a name for good, and knows nothing of marks, stamps and traces. It also fails a call that is turned away with no reason, or a shard that refused everything would pass.
- **The commands are models.** `internal/backup` talks HTTP from goroutines, which virtual time cannot run. The simulated operator sends the same records to the production store, and reads the model in place of an archive. So a mistake in what the real command decides goes unseen.
- **A standby is one store with no chain.** A second cluster would double the cost of a run, and its chains would be the same code again.
- **The new settings have a random stream of their own.** A seed that draws none keeps its run.

## What it found

| Finding | Fate |
|---|---|
| [An archive missed a refusal](bugs/archive-misses-refusal-while-feed-off.md) while the feed was off | Fixed |
| A call whose stated beginning is past its ID's end gets the next use's outcome. The time that a shard names after an erasure is enough, with no wrong clock | [Known](life-of-an-id.md#stamps), and allowed in `mayAnswerRepeat` |
| A call with a fast clock is replayed at level 1, and applies once the ID has ended at level 2 | Allowed. Level 1 can record nothing of that replay |
| A late erasure that names a refusal of level 1 also erases an equal, later one | Allowed in `isNamedBy`. The older row has no stamp |

## Planted faults

`scripts/remove-rules.py` has 29 more rules, and a seed notices each. Two attempts taught something:

- A guest that ignores its traces passed 2,500 seeds. The clients hardly ever repeated a commit that a recovery had just lost, so now they aim at those. The first check then failed wrongly on a part that only reads, which may run twice.
- Letting a Prepare past `checkLock` went unnoticed in 500 seeds, and is not in the list. The likely reason is that the lock is also a hold, for which the Prepare then waits.
