# Two heads issued the same versions behind a step of a move

Area: resharding. State: fixed.

**What was wrong.** A new head skips 2^24 versions, which covers what the last one can have counted up without a commit. But a step of a move leaps to another shard's version. A head logged an acquire and failed, and its successor took the same acquire and leapt to the same number. A forced recovery then went on from the first head's log, and committed versions that other writes had had. A guard from the lost history could have held. Offers, pieces, reclaims and surveys leap too.

**How it showed.** Seed 2010065. The ceiling after a loss was the first suspect, and had no part in it: inherited entries come before any survey.

| Option | Why not, or why |
|---|---|
| Each head adds a random number of its own | With 32 bits, a successor that issues a million versions meets the other's once in 4,000 times. More bits use up the ceiling's room |
| Issue no version until the leap has committed | The shard's writes would wait |
| **Commit a reach first, leap only within it, and have each new head go on above it** | Chosen. It rests on no chance, and costs one commit before an offer and one before the end of a survey. The offer's reach covers the acquire, so a range is not without an owner for longer |

`TestAHeadGoesOnAboveTheUncommittedStepsOfAMove` fails without it.
