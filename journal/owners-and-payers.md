# The promise checker combines all features, and records through a loss

## The problem

`promisecheck` had a kind of worker for each feature. Those with lifetimes used one partition, and those with guests used no lifetimes, so none made [the call that lost other keys](bugs/guest-expiry-deletes-other-keys.md). It made no calls during its forced recoveries. And it and the simulator together caught only two of [nine planted faults](checks-of-level-3.md#planted-faults).

## Writes with any properties

| Option | Verdict |
|---|---|
| Give the existing workers lifetimes and guests | Their model takes its order from one partition's versions. A guest's part and an expiry have versions that no answer tells |
| Take the order from the feed, as the model testers did | It judges concurrent calls, but not a run without the feed, and it trusts the feed for the order |
| **Owners: a worker alone on three partitions, which settles each write and then reads all keys** | Chosen. The existing model runs the commit, on keys that have their partition in front. Only when a due key goes is open, so the write is run with and without each |

So an owner never waits for another call's hold. That stays with the workers of `--spans`. Owners share shards, pools and key names with each other, which is what the lost keys needed.

The properties are 23 operations, home or guest, four lifetimes, four sizes, guards, four kinds of ID, and five interfaces or six with TypeScript. That makes 663 pairs without TypeScript. They are counted from what an applied write really had. Twelve owners met 662 in about 1,000 writes, and all in a run of 3,125. `TestEveryValidPairOfPropertiesIsDrawn` needs no cluster. No run in `go test` demands all pairs, since chance could miss one.

In the feed, each change in an owner's partition must be one that its write made. Each expiry, in any partition, must be of a key that was due.

With the old `settle` put back in a build with `-tags faults`, a run of 3 s had 153 violations in 358 applied writes. All were expiries in the feed of a key of spoilt bytes. No read showed it, since such a key does not exist: without the feed's check, the poison would have hidden the loss.

Not drawn: an update's function, values above 68 KiB, and a name that is used again. The owners have not been run through the TypeScript client, or on full disks.

## Calls through a forced recovery

An exact model would need every partition's possible earlier states, and a call that a client retries across the loss could have run on any of them. So `--payers` makes simpler calls. Each credits a key of its own in up to three partitions, and is repeated or resolved at any later time. The data then tells how often it ran in each. Only what was answered after the old folders were copied may be missing. A run with eight payers had 3,094 payments that no recovery could lose, and 428 that a loss had split.

Before half of the recoveries the guests drop their parts, so that the check has a gap. Some callers' clocks are up to 50 s off, and with `--clocks` a node's is 70 s off and a member's an hour. At the end an export goes to a cluster with a longer window, and the payments are repeated there. Reads during a recovery are not recorded.

## The nine planted faults

The earlier patches were not kept, so each was written anew from its description. Each was planted alone, in a build with `-tags faults`. Each catch is one run, and a run of that kind passes without the fault. A dash means that it was not tried.

| Fault | Simulator | `promisecheck` |
|---|---|---|
| Any fence lifts a trace | Missed in about 750 seeds | Missed by the payers' calls in three runs. Caught by the script of an older home in `--payers` |
| A trace with an end bars no dated call | - | `--payers`: 35 payments applied twice |
| A shard ignores an import's bounds | - | `--payers`: 19 calls ran again after the import |
| Only one shard is told of them | - | `--payers`: 13 calls ran again |
| A rewrite of packs goes by the sample | - | `--no-feed --saves 12 --crashes`: all six shards are lost |
| A loop skips a draft's sync | - | `--power`: a node finds its database damaged |
| A small entry's layer does not hold its buffer | Seed 5 | Missed in 10 s with `--crashes` |
| Answers stay in the stream's buffer | - | Caught at once |
| A batch passes a torn frame | - | Missed with `--crashes`. With all faults, `--large 3` and a hog, a node panics |

`go test` makes neither `--payers` nor `--power`, so in CI the faults that need those still rest on unit tests.

Two wrong guesses:

- **That a forced recovery would show a lifted trace.** It cannot: after a complete check the home has the trace itself, and behind a gap it tells its guests of no fence. Only a home that an import has made older than its guest relies on that rule. So that catch is a script, and no draw.
- **That a power cut would show a skipped sync as a lost write.** The first run with `--power` passed. Probably the other replicas rebuilt the one that lacked a value, as they should. The run now fails if any node reports damage.

The new calls found no fault of the product. They ran for about a quarter of an hour in all, which is little.
