# The commit path

The node was designed around one guess: at these rates the cost is in messages, wake-ups and cache misses, not in bytes or logic. So a client frame holds calls for one shard and is handed on unparsed, a replica is one goroutine that takes all its events as a batch, and the head lets only two small entries be in flight, so that batches grow by themselves with the load. The first cluster reached 620,000 to 770,000 trades/s, but at 500,000 its p99 was 70 to 356 ms.

Unless a line says otherwise, the figures are for five nodes on twelve cores and one disk, with the load on eight other cores. They are single runs, made to steer; the performance page has the repeated ones.

## Flushes set the p99

The p99 of each 2 s showed calm windows of 10 to 19 ms, and every 14 s some of 200 to 1,200 ms. That is the time in which a node logs 1 GiB, after which the log asks for a flush. All 48 replicas asked at once, and wrote 3 GB ahead of the logs' syncs.

| At 450,000 trades/s for 36 s | p99 ms | Worst 2 s |
|---|---|---|
| As it was | 799, with 18,513 trades shed | 1,196 |
| Each node's tables limited to 70 MiB/s, in five variations of other settings | 14, 17, 41, 67, 264 | 21 to 360 |

A fixed limit helped, but was still 2.5 times the mean need, and too low for a bulk load. What stayed has two parts:

- Shards take turns, and a generation is frozen only when its turn comes. After one cycle they no longer ask together.
- The rate is the changed bytes in memory over 5 s. A backlog raises it, so the cycle has about the same length at any load, and there is no limit once memory is short.

With that, 400,000 trades/s had a p99 of 10.1 to 12.0 ms in five runs and 19 in one, and the worst 2 s was 25 ms.

## Wake-ups cost more than the store

At 450,000 trades/s the servers used 20 µs a trade, against 9 to 12 at the peak. The store took 9 µs of the 20. The rest was 180,000 context switches a second, and 58,000 socket writes. On these virtual machines, waking a thread on an idle core is dear.

| Tried | Result | Kept |
|---|---|---|
| 3 scheduler threads a node instead of 12 (data in memory) | 19.0 to 16.8 µs a trade | Yes, as `--cores`, of which `up` gives each node a share and a half |
| 1, 2 or 3 small entries in flight | p50 4.6, 4.3 and 4.0 ms; 21.4, 22.1 and 22.7 µs; the same p99 | 2 |
| No pause between the log's rounds | p99 10.6 and 12.0 ms, against 10.8 and 10.1 | The pause |
| The tail tells only the head of a commit; the middle learns it with the next entry | No fewer socket writes. The chain is clocked by its own round trip, so it made more entries instead | No |
| The client gathers four times as much before it writes | No less CPU; p99 11.3 and 12.9 ms, against 9.0 and 9.6 | No |
| A garbage collection target of 2,000% instead of 400% | Nothing; collection was 0.2% of the profile | No |
| The goroutine that reads a socket runs the replica itself, if that is idle | See below | No |
| [Forwarding after the sync](forwarding.md) | A quarter less CPU, and a longer wait | No |

Running the replica on the reader saves one hand-over for each message, and I expected 15 to 20%. With the data in memory, two runs each, in turn (commit f57ec9b, removed by the next; the measured build also skipped one empty pass after each proposal):

| | Own goroutine | On the reader |
|---|---|---|
| 500,000 trades/s: CPU µs a trade | 18.3, 18.0 | 17.1, 16.8 |
| The same: p99 ms | 10.7, 9.2 | 9.6, 9.0 |
| Peak, million trades/s | 1.16, 1.18 | 1.19, 1.15 |
| p99 at the peak, ms | 102, 115 | 236, 237 |

It saved 6%, and let one busy chain hold up the others on its connection, which doubled the p99 at the peak. Go wakes another thread to poll the network whenever a reader becomes busy, so half of the wake-ups that I meant to save remain.

## Wrong guesses

- I took the first peak for a limit of the servers. It was the benchmark's 16,384 calls in flight; with 65,536 it was about a quarter higher.
- I expected the garbage collector to matter, since every frame is a fresh allocation. The tables are off the heap and frames hold no pointers, so it does not.

## What stands in the way

- **The disk.** Five logs share it, and a trade writes about 1,000 bytes in all. With the data in memory the median at 450,000 trades/s is 2.9 ms; on the disk it is 5.
- **A new log writes twice.** Segments are filled with zeros before their first use, so a young node writes 1,650 bytes a trade, and its p99 is 2 to 3 ms higher until its log has reached full size.
- **Low rates.** With little to batch, a trade takes four socket writes and 190 to 310 µs. That cost falls by itself as the load rises, so it wastes idle cores rather than capacity.
