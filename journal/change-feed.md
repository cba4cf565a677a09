# The change feed

## The problem

Nobody could follow the trades. An outbox cost a trade three times its CPU, and a consumer with a cursor missed 12 to 13% of its events, since keys cannot be put in commit order. The archive and range moves need the same thing as users do: a shard's committed records from a version on.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where it lies | In the shard's database, as tables that overlap nothing | The node's log: it mixes shards, shrinks when quiet, and a snapshot brings none |
| What a record is | The changes that applying it made, in any space of rows | The entry's bytes, which would save an encoding. But they mean something only on the meta that they met, and a reader wants one partition's. New kinds of record also enter the feed with no code |
| A refusal's place | It takes a version while the feed is on | A second number beside the version, in every cursor |
| How a cursor knows its history | By its version alone. Each version that a shard has had is a record's, so one inside a head's jump is foreign | An era in the cursor. Eras of two rebuilds cannot be ordered, and it would not say where the loss began |
| Old values | Notes behind the commit, from what the executor read | New kinds of effect, which every reader of effects would have to skip |
| A snapshot | Pages from whatever the disk has, each after the records up to that state, less the changes to keys that are still to come | A checkpoint for each consumer. It pins files for as long as the consumer takes, and dies with its node |
| Who wakes a consumer | Nobody. A poll looks at its shards every 3 ms, and more rarely when there are over 15 | A list of waiters, which a head's step would have to wake. A thousand consumers would then slow its writes |
| The transport | One long poll for each node, with nothing kept between two | The client protocol's lanes, which route by partition and take a slow answer for a dead node |
| Which replica | The head, which applies at once | The tail, which lets entries wait while nobody reads |
| Confirming a state | Only at the start, and before a final error. Whatever any replica has applied is committed. [That was wrong](bugs/feed-cut-off-head.md) | For each poll: two messages for each shard, 300 times a second |
| What the floors go by | The head's own tables, whose last keys have a version, a time and a count of bytes | Marks in the meta, which every flush and checksum would carry |
| A disk that fills | History may take as much as it leaves free | Dropping all at `low`. A cluster can stay there for months, with no feed at all |

A large value lies in memory twice until its flush, since the row table frees a replaced value at once. On disk the record names its place in a pack, so it is written once.

A quiet shard flushes a small table every 40 s, which would be 65,000 files in a month. So a replica joins 16 at a time, if that doubles the largest and leaves the floors a mark within an eighth of their span.

## What went wrong

- A new cluster's first transactions had the time zero. A member's first clock reading came before its notice and was ignored, and the next came a second later. A reading now follows each notice.
- An empty shard was never ticked, so it logged no time, and an archive's time stood still for the whole cluster.
- The first way to log an idle shard's time dropped the pending issuer at the start of the entry. A hold later in that entry would have taken a version without the head's jump. It was found by reading, and the time is now logged last.
- On a disk of 300 MiB, saves at 20 MB/s were refused after 6 s. The head heard of the room only at `low`, half a second before the end, and gave up a quarter a second while more than that came in. Now a node with a feed tells its room from 4 GiB down, and the quarter is on top of the last 2 s. The same load then had no refusal.
- A guest's part had no amounts, since its hold dropped the notes. A model that wrote a game on the feed found it.
- Idle gRPC consumers kept their memory on the gateway's accounts, where enough of them would have shut out commits. They now have half the floor of an account of their own.

## Cost in the store

Instructions for each reference trade on a head, with its generator and no flush, by cachegrind as the difference between 38,400 and 6,400 trades, at the commit that added the store's part.

| | Instructions | Bytes in the entry | Bytes in the feed |
|---|---|---|---|
| Before | 30,716 | 254 | |
| Feed off | 30,855 | 254 | |
| Feed on | 36,170 | 278 | 235 compressed |

## Speed

Three nodes of 4 cores with their files in memory, off and on in turn, with [the commands of that release](figures-of-0.6.0.md#the-change-feed).

| Build | Kestrel's peak, off | On, with a consumer | p99 behind at 1.02 million a second, ms | Servers' µs a trade there, off and on |
|---|---|---|---|---|
| The first (700451cf) | 303,000, 354,000, 336,000 | 251,000, 292,000, 286,000 | 33, 31, 29 | 18, 18, 16 and 27, 27, 26 |

That missed both targets: 83, 82 and 85% of the rate, and 30 ms. Three changes followed. With them (5148a1bb) the consumers' p99 was 25, 86 and 219 ms, at a median of 10, 15 and 23, while the host stole 1, 5 and 12% of the CPU time. The servers took 25 to 27 µs a trade. So they have not closed the gap. [The archive's entry](archive.md#a-second-attempt) has a profile at the peak.

- **Records go out undecoded** if they have only small values of keys. Decoding, filtering and encoding had been most of a poll.
- **S2 is tried on one block in 32** unless it saves a third. On trades it saved a fifth for 0.65 µs on each replica, more than making the record.
- **The consumer pauses between polls, not the node.** A node's sleep came on top of the round trip, and ended late when its cores were busy.

Left to gain: a save is copied once into the feed's memory (2% of a node's CPU), and four times on its way to a consumer (3%).

## Where the consumers' lag was

I suspected the nodes' pinned loops of starving the polls. A throwaway timed each part of a poll, at 1.02 million transactions a second. A node took 0.1 ms at the median and up to 4 at the p99, and without pinned loops the lag's p99 was 21 ms against 24. The longest part was the consumer's decoding: 7 to 9 ms at the p99. Its heap is a few megabytes, so it collected 240 times a second, and was stopped for a tenth of the time.

| Option | Result |
|---|---|
| Arrays sized by the transactions that are left, not doubled | Kept. 1,200 to 1,360 bytes for each, against 1,460 to 1,900. Its own effect on the lag was not timed |
| `GOGC=800` in the consumer | A p99 of 14 to 23 ms, against 23 to 110 [in turn](figures-of-0.6.0.md#the-change-feed). A library must not set that, so the manual advises it |
| `GOGC=3000` | 14 to 34 ms in four turns, and then 519 and 1,329, mostly in decoding again. I did not find why |
| Transactions that are valid only until the next call | Not built. It would end the garbage, and silently corrupt what a caller keeps |

So **the aim of 20 ms is still missed with Go's defaults,** and met in two runs of three with that setting.
