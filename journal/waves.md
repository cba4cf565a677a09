# Waves of saves

## The problem
When a season ends, everybody saves. A wave of 1,000 saves a second, of 1 KiB to 1 MiB, triples the bytes of 50,000 trades/s, and took the
trades' p99 from 15 ms to 48. The target is twice the calm p99, and the saves may wait. The log's rounds hardly slowed in a wave, while gets did,
so most of the harm is the time that large entries take in the loops and in the streams that trades share.

## Options
The conditions are those of [the drafts' last table](write-once.md#drafts-beside-the-rounds). Each cell is three or four waves, on one cluster whose settings were switched.

| At a head, while the node has small writes | Trades' p99 in the waves; between them | Saves |
|---|---|---|
| Up to 1 MiB every 20 ms, at 50,000 trades/s | 32 to 55; 13 to 14 | p99 45 ms |
| A fixed rate: 128 KiB every 20 ms | 24 to 39; 10 to 20 | 387 ms, and 250 refused |
| The same in 256 KiB every 40 ms | 11 to 21; 7 to 17 | 1 s, and 1,855 refused |
| Up to 1 MiB every 20 ms, at 40,000 trades/s | 50 to 61; 15 to 17 | 60 ms |
| Batches of 256 KiB, as soon as one is full | 38 to 54; 12 to 19 | 45 ms |
| Those as a class of the scheduler, with full pressure at 500 ms | 23 to 34; 12 to 18 | 404 ms, and 365 refused by the client's full queue |
| **The same with full pressure at 300 ms,** and the client's credit, at 50,000 trades/s | 18 to 27; 10 to 11 | 494 ms, none refused |

A fixed rate is best for trades, but it is also a limit on steady traffic: 128 KiB in 20 ms is less than 60,000 trades/s need.

**Only history tells a wave from a busy day.** I first meant to let the age of the queue alone raise the rate. But a wave from 64 callers queues
about as long as twice the steady traffic would. So the class's need is 1.25 times the rate of the last 20 s. The allowance comes on top, and lets a wave
through at once on a node that has room. The price is that saves wait 100 ms or more for some seconds after a true step in a busy node's load.

A window of one batch in flight for the whole node would have needed no history. I did not build it, since a chain that is stuck would hold it.

## What stands in the way
The waves' p99 is 1.7 to 2.5 times the calm one. A save of 1 MiB is still copied and checksummed in one step on each member, and the trades of all chains between two nodes wait behind it in their stream.
