# Sparse streams

Among 464 machines each did 610 trades/s at the peak, and [among 92 each did 1,160](scale-runs.md#3-tb-on-500-machines).

## What grows with the cluster

A node's own work does not. Idle, a machine sent about 400 packets a second in both clusters, and at 69 trades/s about 2,750. What grows is the number of a client's streams. With 8,192 calls in progress, each had 4 of them instead of 22.

- **A call was four packets:** itself, its answer, and a bare acknowledgement of each. A load machine sent about 1.7 for a call, against 1.1. A link's pause was at most 1 ms, while its calls came 60 ms apart and took 250.
- **The queue was in the load machines.** In a run on 232 machines, TCP's round trip was 120 to 155 ms on the clients' streams, and 8 to 11 ms between nodes.
- **A client's tick visited every lane that had a call,** every 5 ms, and took each that was 50 ms late for a sign of a stale map. That was a fifth of its CPU.

Below the peak, 87% of a storage machine's packets went to other nodes, and half of those were bare acknowledgements. That is the same at any size.

## The design

Time that a packet would spend in a queue is better spent where more can join it. So both kinds of link compare their round trip with their own quickest. A long way alone then changes nothing.

| Change | Rule |
|---|---|
| Slack | Half of what a link's quickest calls are late beyond 8 ms, up to 50 ms. New calls wait until the earlier ones are answered or eight have gathered, for four slacks at most. The node keeps answers likewise, for one. One quick answer ends it. It needs 128 calls in progress, and a call with under 800 ms left is sent at once |
| Patience | With slack, TCP resends after 50 ms at the least, not 20, so an acknowledgement has longer to find a packet. The trial had 200 ms |
| Long rounds | A node's period is half of what most of its links are late, less 1 ms, up to 10 ms |
| Few acknowledgements | From a delay of 4 ms, four reads from a peer share one |
| Lanes that are not due | A tick passes over them, and slack is no reason to doubt the map |

Relays were not built. They [add two rounds](wide-clusters.md#relaying-and-cells), and would have to carry each caller's rights.

## On 32 machines

The question was which of these pay where packets are dear. Streams can be made sparse without many machines: 32 of two cores had four nodes each, and two of four cores made the load. With 3 clients in each, a node and a load machine had the streams of the 92, and with 16 those of the 464. The data was small. Switches changed every 10 s, and each row is two turns, in thousands of trades a second. All audits passed. The commit "Keep the switches of the trials on sparse streams" has the second trial's.

| First trial | 3 clients | 16 clients | 16 clients at 12,000/s: p50; p99, ms |
|---|---|---|---|
| None | 46.7, 47.4 | 22.9, 29.7 | 73; 188 |
| Slack | 52.1, 51.2 | 32.8, 34.1 | 79; 214 |
| Slack and few acknowledgements | 57.7, 52.9 | 32.4, 36.0 | 68; 225 |
| Slack and patience | 55.0, 47.7 | 32.2, 36.0 | 76; 223 |
| Slack, and rounds of a quarter of the delay | 58.6, 55.4 | 34.4, 37.2 | 65; 188 |
| Slack, and rounds of 0.6 of it | 56.7, 55.9 | 34.2, 37.9 | 62; 173 |
| All, with a quarter | 59.1, 59.6 | 35.4, 36.5 | 57; 185 |
| That, with slack from 4 ms | 56.8, 57.8 | 36.4, 35.9 | 65; 219 |

Patience shows in no rate, but took 6 to 10% off the load's packets for a trade.

| Second trial, on other machines | 3 clients | 16 clients | 16 clients at 12,000/s |
|---|---|---|---|
| None | 37.9, 36.5 | 21.6, 22.6 | 113; 326 |
| **The first four** | 47.7, 49.4 | 30.7, 27.6 | 97; 247 |
| And `TCP_QUICKACK` off at each write with slack, as in all rows below | 45.6, 48.1 | 28.0, 28.3 | 89; 261 |
| Half as much slack again | 47.3, 44.6 | 29.2, 29.1 | 100; 298 |
| Calls also wait when all are answered | 48.9, 46.1 | 27.7, 26.5 | 102; 293 |

So both sizes gained about 30%, and **the sparse case stayed at 60% of the dense one.** Its load machines were still full, now mostly with the client itself. The last change followed from that profile. On loopback it took a client's CPU for a trade from 109 and 117 µs to 75 and 73. It was in neither trial.

**8,192 calls do not find the peak.** With 32,768 and 3 clients, the same machines did 108,000 and 114,000 trades/s, against 89,000 and 78,000 with no change. The load machines were full again. With 16 clients one of them missed its start, and the other alone did 25,000 and 32,000, against 12,500 and 13,600.

## On one machine

These are counts, in a network namespace whose queue passes a fixed number of packets a second. One client had 160 calls in progress.

| Trades/s | Without | With |
|---|---|---|
| Slack: 32 nodes, and 2,400 packets for the client's streams | 316 | 1,170 |
| The first four: 6 nodes, and 8,000 packets for all streams | 191, 204 | 1,393 to 1,673 |
| Few acknowledgements there, when 2% of the packets are lost | 1,370, 1,352 | 1,631, 1,580 |
| When 5% are | 1,500, 1,667 | 1,753, 1,707 |

[I had feared](parking.md#tried-and-not-kept) that a small window would wait for its acknowledgement after a loss. The p99 fell in all four pairs.

## Where the network is quick

The period of 750 µs for seated nodes [had raised the CPU](parking.md#against-release-050) at 40,000 trades/s. These are turns of 3 s on six clusters of nine nodes.

| CPU for a trade, µs | | Median p99, ms |
|---|---|---|
| With any second seat | 277, 267, 248, 229, 249, 193 | 6.8 |
| **From 1.4 cores in use** | 249, 229, 217, 218, 206, 191 | 7.4 |
| And a second seat only from 1.25 | 263, 223, 208, 209, 195, 180 | 7.7 |

The last would leave one loop with a whole core's work at a somewhat higher rate, which I did not measure. It was not kept.

One build then ran in turn with that change and the first four on and off, in steps of 3 s. The host stole up to 7% in the first run without them.

| | Off | On |
|---|---|---|
| Nine nodes: p99 at 60,000/s, ms | 11.2, 6.2, 5.6 | 6.2, 6.0, 6.4 |
| At 95,000/s | 22.8, 6.0, 7.8 | 6.9, 6.7, 6.0 |
| At 130,000/s | 950, 9.0, 8.6 | 8.2, 8.8, 7.0 |
| The peak, in thousands, with failed calls in every run | 206, 326, 318 | 359, 353, 366 |
| Three nodes and small players: the peak | 1,118, 1,067, 1,167 | 1,226, 1,130, 1,287 |
| With 4,000 callers who wait | 820, 841, 970 | 903, 832, 948 |

None of this helps [1,000 clients](crowds.md#1000-clients-that-stay) to keep a p99 of 10 ms. A stream has a call every 40 ms there, so none can join another in time.

## Wrong guesses

- I took storage machines with no idle time for the limit. They were as busy at 12,000 trades/s as at 110,000, since spare CPU buys smaller batches.
- I expected fewer packets to close the gap. They helped the dense case as much.
