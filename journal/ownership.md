# Ownership is data

## The problem

Release 0.5.0 computed a partition's shard from its hash and a number fixed at the first start, in the client, the head, the gateway and each command. A head called a request for another shard `INVALID`, which promises that nothing was applied. Once a range can move, that would be said of the retry of an applied write, and its caller would pay again.

## What was chosen

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the truth lies | A range table in each shard's replicated state, checked on the state that the call runs on | In the map. A head would need a lease on it, and a move would need the membership service |
| What a new cluster stores | Nothing: the table only overrules the founders' even division | A full table in each shard. Level 0 could not store it, and every folder would need an upgrade |
| What the wrong shard says | "Moved", with the range, a shard and a version. It does not look the ID up | A replay from its own old IDs. It lacks those that the new owner has recorded |
| A call whose range has no owner | After three quick hops it waits apart, and one call for each range asks again | Waiting in the shard's lane, which holds up the shard's other partitions |
| What the client of 0.5.0 gets | `RETRYABLE` with the reason `NOT_RESTORED`, and a text that says to upgrade | `INVALID` calls an applied write undone. `FROZEN` and `DISK_FULL` call its ID free. With any other reason that client repeats the call, ahead of all others of the shard |
| The order of rows in memory | A loaded row also has a version of its own shard | Its user's version alone: a row from elsewhere vanished behind an earlier deleted prefix |
| What a cut holds | Each shard's rows of the ranges that it owns at the cut, which is taken again unless each hash has one owner | All rows of each shard. A former owner's would come back in a restore |

A backup or freeze command of 0.5.0 is refused once a range has moved or a shard was added. It would visit only the founders, and report success.

No option was timed. A shard whose table is empty does what it did before: one hash and one multiplication for each call.

## How it is tested

Nothing moves rows yet. The build with faults can write the record that changes a table, and `internal/backup/restore/moved_test.go` hands a range to and fro under load with it: no call fails, and the two shards' counters add up to what was paid.
