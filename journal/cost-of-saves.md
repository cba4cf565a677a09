# What saves and the streams between nodes cost

## The problem

Small calls go in datagrams, so the streams carry only saves, logins and what nodes tell each other. In the crowd's profile at 84,000 trades/s they took 14.5 of the nodes' 79 busy points.
One pair of runs on five nodes at 50,000 trades/s had taken 138 µs a trade with a p99 of 7.9 ms, and 110 µs and 3.2 ms without saves.

**Five changes were tried, and none is kept.** That pair also says less than it seemed to. A later run with saves took 93 µs, and its trades' p99 was 4.4 ms.
Within another run, turns took from 78 to 110 µs. SHA-256 kept its share through nearly all of them, while the work that waits for memory rose and fell together. So I take most of that drift for the machine's.

## Where a save's bytes go

These are points of the crowd's profile. A save has 52 KB, and there are 2,800 a second. The streams' rows include small messages and logins, and the flushes include rows.

| Work | Points | Why it stays |
|---|---|---|
| The kernel's sends | 5.0 | A busy link has little more than one packet in a round |
| Its receives | 3.5 | Acknowledgements are 2.3 of it; see below |
| AES-GCM | 2.1 | Once at each end of each hop |
| Three copies around it | 0.7 | Go's TLS seals and opens in buffers of its own. Only a record layer of ours would spare them |
| Queueing a message for a peer; putting it in a replica's inbox | 1.4; 0.9 | Mostly waits for memory. Their copies are 0.3 |
| The request's SHA-256, at the head | 0.9 | It is stored, and tells a replay from another request with the same ID |
| Checksums | 0.8 | One for the entry and one for the draft's block, on each member |
| Drafts and their blocks | 1.6 | |
| Flushes; collection | 1.7; 1.1 | [Tried already](bytes-to-files.md) |

The spin locks' 1.1 points are spread over a dozen locks, of which the sender's has 0.1.

## The trials

They ran on five nodes of 2 cores with 834 clients, TLS and files in memory. Turns of 2 s drifted too much to show a point of CPU. So the nodes switched each change every 130 ms by a common clock,
and one profile of over 30 s was split by that clock. A figure is a percentage of all the nodes' samples, without the change and with it. Differences of 0.1 to 0.2 also showed in work that a change did not touch.

| Change | Its own figures | Verdict |
|---|---|---|
| Delayed acknowledgements while the rounds have a clock | Reads 6.02, 5.83; writes 5.92, 6.42; its own upkeep 0.14 | A loss |
| Small frames are read into the same memory again, not along a chunk of 256 KiB | Reads 5.99, 5.85; in a second run 6.22, 6.20 | Nothing |
| The sender and its batch are prefetched, and a link's flags are read before they are set | 1.83, 1.80 | Nothing |
| The inbox's next room is prefetched | The copy and its hold 0.61, 0.38, but the whole delivery 0.87, 0.79. With the inbox itself too, 0.81, 0.74 | Too little to tell |

### Acknowledgements

The links had 18,500 bare acknowledgements a second for 29,000 packets. With `TCP_QUICKACK` off and one asked for at every fourth read, they had 13,000, where I had expected a quarter.
A quiet link went from one for each packet to one for two. As I know Linux, it answers every second small packet when that is read, whatever the option says, and any bytes beyond one full packet as they arrive.
I take the writes' rise for the latter: on loopback, arrival is in the writer's system call.

The commit "Try delayed acknowledgements between nodes whose rounds have a clock" has the form that was profiled. It acknowledges a stream after 1.5 ms of silence, so that no sender waits for TCP's own timer. It has no tests, and was not tried with losses.

### Bundles

I expected the slowest trades to be those behind a bundle of several saves. So a head took each save at once, one in a step. These are the medians of five turns of 3 s at 56,000 trades/s, in ms.

| | Trades: p50; p99 | The five p99s | Saves: p50; p99 |
|---|---|---|---|
| Bundles of 20 ms | 2.48; 5.1 | 4.5, 5.6, 4.5, 5.1, 7.7 | 12.4; 24.3 |
| Each save at once | 2.50; 4.7 | 4.6, 4.8, 4.7, 6.2, 4.6 | 3.7; 6.2 |

The trades gain nothing that these turns can show, since a shard's bundle mostly has only one or two saves. **The saves themselves would be four times as quick.**
But on a disk each would cost a sync, which trades wait for. A pause that follows the time of a draft's write could have both. It is not built, and no trial ran on a disk.

## What is left to try

- **One connection for both directions** of a link, so that acknowledgements ride with messages. That changes the protocol. Its bound is the 2.3 points.
- **Lending an entry's payload to the sender,** which now copies it under its lock. Its bound is about 0.3 points.
