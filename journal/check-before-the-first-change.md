# A command checks before its first change

Model testers found a dozen faults in the commands that move data. Each command had acted on a part of what it needed to know: one shard's time, its own clock, an old status, or the first half of its work. The bugs have files of their own. This one has the choices.

## When a promotion may close the old cluster

| Option | Why it won or lost |
|---|---|
| Read the rest of the archive, and check it | It reads all twice, and proves nothing about the standby's disks or its level |
| Stop the follower, replay, and then close | A refused standby could never follow again, even after its upgrade |
| **Replay as the follower would, and then close** | Two followers were already safe together, so this needs no new state. After the closing only the opening is left |

The replay comes after the other refusals, so a standby that is held back on purpose stays where it is if the old cluster takes writes.

We first missed what this does to a damaged archive. The failing command used to close the old cluster, and `--without-archive` then opened the standby. In the new order that pair would close nothing. Hence [`--stop-short`](bugs/promotion-closes-before-it-can-finish.md).

## Which commands are too old

Refusing only the steps that change something looked kinder. But the `promote` of 0.7.0 closes the archive before its first such step, and an export changes nothing while it leaves out what makes the import safe. So a node refuses all that such a command asks of its shards. The price is that an archiver with the old program ends at `catena upgrade`. The shards keep its backlog meanwhile.

## How an import knows that a partition has changed

| Option | Why it won or lost |
|---|---|
| The partition has IDs that the export lacks | An interrupted import has such IDs too, and expiring ones are forgotten |
| A row in each partition that marks an import | New state, which a killed command leaves behind |
| Take only empty partitions | An interrupted import could not go on |
| **Compare the keys with what an interruption can leave** | No state, and one more read for each partition |

That choice was broken three ways, and [a claim has replaced it](import-claims.md).

## Clocks

A copy had asked two clocks before it dropped a marker, and both were the operator's. We did not look for a better clock. A marker that is left out now raises the partition's edge past its ID, so the time decides only how many rows are written.
