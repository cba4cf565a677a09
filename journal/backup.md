# Backup and restore

**Superseded in part.** Backups are now taken [in pieces, by the nodes](backups-in-pieces.md).

The timings are [below](#the-first-timings). They were taken on saturated cores, so no choice below rests on them. The alternatives were reasoned about, not built, except as the deliberate faults in the last table.

## One instant across shards

Shards share no order, but an escrow trade has one: its second step is sent after the first is acknowledged. Snapshots taken shard by shard can hold the second without the first, and restoring that makes gold.

| Option | Why not |
|---|---|
| A timestamp on every entry | It trusts clocks, or has clients carry a logical one. Either adds to every commit |
| Pause, flush, checkpoint, resume | Writers wait for the slowest flush in the cluster |
| A replicated barrier entry, lifted by a second one | Two more commits in the pause, and a new head would inherit a barrier whose owner may be dead |
| **A pause in the head's memory, then an empty entry** | Chosen |

The pause lasts one round trip, and the flush comes after it. It is not what makes the cut right: the head checks that its log still ends where it did, and the empty entry has to commit. A lapse, a new epoch and a deposed head that does not know it yet all fail one of these, so there is no lease to reason about. The commit path gains a comparison for each entry proposed and committed, and one for each batch executed.

Only heads take the checkpoint, and it belongs to one connection, so nothing needs a time-out to be cleaned up. The price is that a head which dies before its shard is copied costs a whole new cut. If every member took one, the copy could turn to another. That would triple the flushes and need leases, and is the first thing to change if backups of a large cluster keep restarting.

## Restore

Copying database files would be fastest, but ties the new cluster to the old number of shards and goes around the chains. Client commits cannot carry versions or outcomes. So a restore is entries of its own kind.

Each shard counts the records that it has from each of the backup's shards, and applies a batch only if it starts at that count. One mechanism so covers a retry after a failover, a late duplicate and a rerun. Counting for each pair lets a file be read once however many shards it feeds. Each block has a hash beside the file's, because a rerun skips what an earlier run loaded, and that run may have stopped before the end of the file.

## Versions

The new cluster cannot ask the old one what it issued later, nor another restore. A fixed jump repeats itself when one backup is restored twice. A jump to the time in nanoseconds trusts a clock, and two clusters restored a second apart meet after a billion commits. The jump is therefore 2^48 and a random part. That part is a 32nd of the numbers left below 2^63, since a fixed range of that size would allow only about 64 restores in a row.

## What went wrong

- **The test of the cut proved nothing at first.** With the barrier removed it passed three times in three, as did the escrow test: on loopback all heads hear of a cut sooner than a client can write twice. It now gives each head's link another delay.
- **No cluster from `catena up` could be restored into.** Its readiness probe recorded an ID on each shard. The tests started their clusters without it, and the first timing run found it. Letting a restore accept a shard with only refusals would let their IDs clash with the backup's, so the probe now commits an empty entry.
- **The reported pause was too long:** 137 to 221 ms for 600 idle shards, measured by the command up to the commit of the last empty entry. Heads resume before that, and now measure it themselves.
- **An export that died passed through a pipe as complete,** since it wrote whole lines. It now holds the end of its last line back.

| Deliberate fault | Caught by | As |
|---|---|---|
| No barrier | `TestCutIsOneInstant` | Counters that no instant had |
| Each shard is cut as soon as it is paused | `TestCutIsOneInstant` | The same |
| No check of the log's end | `TestBrokenHoldFailsTheCut` | A cut after a lapse, and after a new epoch |
| No request IDs in the backup | `TestRestoreInTheMiddleOfTradesMakesNoGold` | 703 gold made and 10 swords lost |
| No edge of the ID window | `TestRestoreKeepsTheEdgeOfTheIDWindow` | A forgotten ID ran twice |
| A fixed jump in versions | `TestRestoreKeepsTheContract` | A repeated version |

## The first timings

One run each, with the cluster and the command on 12 cores of one AMD EPYC machine and one disk. Other programs kept those cores saturated, so these are upper bounds. The data is that of `catena bench trade --players N`, in 3 replicas.

| | 1 million keys (`--players 100`) | 60 million keys (`--players 6000`) |
|---|---|---|
| Size of the backup | 18 MiB | 927 MiB, from 2.8 GiB of records |
| `backup` of 5 nodes and 16 shards | 0.8 s | 24 s, in 183 MiB of memory |
| `restore --check-only` | | 0.5 s, from the page cache |
| `restore` into 4 nodes and 24 shards | 1.0 s | 56 s, in 177 MiB |
| `export` | 1.0 s | 48 s, in 45 MiB |

`import` of a million counters in 1,000 partitions took 2.6 s, or 1.7 s with `--overwrite`, into 3 nodes on a saturated machine of 32 cores.

At 20,000 trades a second, five cuts paused writes for 2 to 18 ms with 16 shards, and for 39 to 181 ms with 600. A backup of the larger cluster without `--rate` raised the trades' p99 from 18 to 106 ms, with no error.
