# An import knows what it has stored

An export that goes into a partition which has changed brings moved items back. It must be refused, yet an interrupted import, whose partition is also half full, must run again.

## What failed

The first rule told the two apart by the keys: an interruption leaves whole batches, and no key that the export lacks. It needed no state, and it was broken three ways within an hour.

- A trade between the comparison and the store made a key look as if it had never come.
- A sold key that was alone in its batch looked like a batch that had not been stored. With large values every key is alone.
- A partition that had lost all its keys looked new.

Our wrong guess was that the keys tell enough. A key that never came and one that came and went leave the same keys behind.

## The rule

An export's keys go only into a partition with no key, and no ID but those of refusals. The import claims it by a commit under one fixed name, which is guarded by the partition being empty, and has a hash of the input's keys in its body. Each batch commits under a name made of that hash and its number. Any other partition must have all its keys already, and gets no write, so no trade can come between a check and a store.

The claim comes before the export's IDs, or a second run would take those for a history. It has a fixed name so that of two different exports only one gets a partition. The hash leaves out the lines of IDs, so a second export of unchanged keys can finish what the first began.

| Option | Why not |
|---|---|
| Refuse a batch that is partly present when it is stored | It mends only the first of the three |
| A key that marks the import | Scans and exports would show it, and `clear` would remove it |
| IDs that end | One that ends during a second run lets its batch in again |
| Have a second run refuse a partition that has been traded in | That leaves only `--merge` to finish it, which doubles what was traded |
| Name the source's cluster in the export | It would refuse a partition that was emptied long ago, but only in that very cluster, and not in one restored or promoted from it. It changes the format, and is a second rule. It is the next thing to try |

## What is left

A partition that is empty, and whose IDs have all ended, has left nothing in the cluster to judge by. A second run trusts its claim, so it does not see keys that came by `--merge` or a copy since, and have all gone again. An export with `--no-ids` looks like plain keys, and is not judged.

## Times

Exports of counters into a new cluster, and then once more. The two programs took turns on 4 cores of a machine at a load of about 65, with three runs before and two after. A partition that is new needs no comparison, which saves a pass.

| Input | Before | Now | Second run, before | Now |
|---|---|---|---|---|
| A million keys in one partition | 4.3 to 5.2 s | 3.0 s | 3.3 to 3.9 s | 2.1 to 2.5 s |
| 1,000 partitions of 1,000 keys | 4.3 to 4.6 s | 3.1 to 3.7 s | 3.1 to 4.1 s | 2.2 to 2.4 s |
| 50,000 partitions of 4 keys | 4.7 to 6.2 s | 4.5 to 5.6 s | 3.5 to 4.5 s | 3.0 to 4.0 s |
