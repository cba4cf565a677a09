# Drawing each property of a call by itself

## The problem

The simulator chose a call from a list of kinds: one with lifetimes, or one over several partitions, or a trade. So two features met only if somebody had written a kind for them, and [the loss of other keys](bugs/guest-expiry-deletes-other-keys.md) lay in a pair that nobody had.

## Options

| Option | Verdict |
|---|---|
| Add the missing kind | A model tester did, and 12 of 300 seeds failed. It leaves the next pair open |
| Draw wholly random operations | Nearly all commits are then refused, and the economy's checks say nothing |
| Keep the game's moves, and add extras to each partition of each write | Chosen |

The extras use only letters, which are no part of the economy. Any operation may be drawn, and most follow one that lets them succeed. The list of operations comes from the protocol's own predicates, so a new one is drawn without an edit.

Each run notes the pairs that its **applied** calls have had: the operation (with a past deadline and a large value as two more), home or guest, the kind of ID, guards, and commit or update. `TestFixedSeeds` fails if a pair is missing.

## What the model had to learn

- A guest counts a lifetime from its hold, and the home from its decision. The model now notes the moment of each committed hold, by attempt and voucher. A name alone is not enough, since a deposed head can hold the same attempt at another time.
- It ran a refused commit with the version zero, so a put and then "version is zero" passed in the model and rightly failed in the store. That was the model's fault, in 8 of 600 seeds.

The new draws found no new fault of the product in 5,000 seeds. With the old `settle` put back, 6 of the first 250 seeds fail in a build with `-tags faults`, which CI runs.

## Not drawn

A move to another partition of a key with a deadline, and a get that passes a commit's limit. The model knows neither. The interface is [`promisecheck`'s part](owners-and-payers.md), since the simulator has only one.
