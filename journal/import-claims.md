# An import knows what it has stored

An export that goes into a partition which has changed brings moved items back. It must be refused, yet an interrupted import, whose partition is also half full, must run again.

## What failed

The first rule told the two apart by the keys: an interruption leaves whole batches, and no key that the export lacks. It needed no state, and it was broken three ways within an hour.

- A trade between the comparison and the store made a key look as if it had never come.
- A sold key that was alone in its batch looked like a batch that had not been stored. With large values every key is alone.
- A partition that had lost all its keys looked new.

Our wrong guess was that the keys tell enough. A key that never came and one that came and went leave the same keys behind.

## The second rule, which failed too

An export's keys go only into a partition with no key, and no ID but those of refusals. The import claims it by a commit under one fixed name, which is guarded by the partition being empty, and has a hash of the input's keys in its body. Each batch commits under a name made of that hash and its number. Any other partition must have all its keys already, and gets no write, so no trade can come between a check and a store.

The claim comes before the export's IDs, or a second run would take those for a history. It has a fixed name so that of two different exports only one gets a partition. The hash leaves out the lines of IDs, so a second export of unchanged keys can finish what the first began.

| Option | Why not |
|---|---|
| Refuse a batch that is partly present when it is stored | It mends only the first of the three |
| A key that marks the import | Scans and exports would show it, and `clear` would remove it |
| IDs that end | One that ends during a second run lets its batch in again |
| Have a second run refuse a partition that has been traded in | That leaves only `--merge` to finish it, which doubles what was traded |
| Name the source's cluster in the export | It would refuse a partition that was emptied long ago, but only in that very cluster, and not in one restored or promoted from it. It changes the format, and is a second rule. It is the next thing to try |

It was broken by a partition that had been emptied or lost, by a newer export beside such a partition, and by a retry between two runs. It still guessed a history from what was left: IDs end, and shards lose them.

## The rule

**An export's keys go only into a new place: a cluster that has never been written to or, under another name, an unused partition.** A shard's version never falls, so "never written to" is a fact, and no guess. A partition has no such number. But an import under another name makes a second copy of everything on purpose, so there the partition need only be free, and be filled once.

Anywhere else the import stores no key, and succeeds only if all are there. The ranks of partitions, the claim for each, and the count of keys that an export lacks are gone.

One claim stands for the place, and the batches keep their IDs. Two more IDs mark the stages:

- `begun` follows a second look at the place, once it has the export's IDs. A retry can run only before then, and shows by its keys or its ID. After it, trades need not stop a second run.
- `finished` ends the claim. Without it, `forget-ids` in one partition would let that partition's batches in again, since the claim lies in another.

A loss can take the claim and the batches' IDs, so no place is new after one. A loss that the export itself carries does not count, or an import could not follow its own lines.

We only reasoned about the other options, and built none.

| Option | Why not |
|---|---|
| Let a realm into a live cluster whose ID is not the source's | The target can have had the realm by a restore, a promotion, a copy or a merge. Each would be one more rule |
| Trust a partition whose shard remembers all IDs since the export | Every export would go stale within the ID window, and a fork from before it is missed |
| Take `--partition` with the same name as the operator's word | The emptied partition would double again, under a flag that does not say so |
| Let a second run go on only if nothing has changed | That leaves only `--merge` to finish, which doubles what was traded. It finishes, and exits with 3 |
| A new kind of first line | Release 0.8.0 and users' scripts would meet an unknown field. An export with no ID gets a line in the form of one |
| Close the partitions during the import, as a copy does | It would close the last gap below, but needs a lock for each partition in the shards' meta |

## What it costs, and what is left

To move a realm into a live cluster under its own name takes `--merge`, or `restore --partition --as`. So does a second file, an import after a loss, and one into a new cluster that has had an `isolate`. A merge is as safe as every import was in release 0.8.0.

The import cannot see a retry between two runs whose keys have all been deleted and whose ID has expired, as the marked `TestAnImportSeesARetryThatHasLeftNothingBehind` shows. It trusts an unfinished import's IDs, which `forget-ids` can erase. An export with `--no-ids` looks like plain keys, and so does one of release 0.8.0 that has no ID.

## Times

These are of the first rule and the second. Exports of counters into a new cluster, and then once more. The two programs took turns on 4 cores of a machine at a load of about 65, with three runs before and two after. A partition that is new needs no comparison, which saves a pass.

| Input | Before | Now | Second run, before | Now |
|---|---|---|---|---|
| A million keys in one partition | 4.3 to 5.2 s | 3.0 s | 3.3 to 3.9 s | 2.1 to 2.5 s |
| 1,000 partitions of 1,000 keys | 4.3 to 4.6 s | 3.1 to 3.7 s | 3.1 to 4.1 s | 2.2 to 2.4 s |
| 50,000 partitions of 4 keys | 4.7 to 6.2 s | 4.5 to 5.6 s | 3.5 to 4.5 s | 3.0 to 4.0 s |

With the present rule, 50,000 partitions of 4 keys took 5.7 and 6.1 s, and with the second 3.6 and 5.5 s, in turns at a load of about 60. A second run took 3.3 s both times, against 4.8 and 5.2 s. Two runs on so crowded a machine cannot tell whether the first has become slower. It makes one claim in place of 50,000, and reads the imported IDs once more.
