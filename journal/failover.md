# Where a failover's time goes, and what a return costs

All runs here had the cluster and the load on ten cores, while other work used the machine's other
cores and its one disk. Each figure is from one run unless a range is given.
[Failures](../docs/operate/failures.md) has the present figures.

## One kill, step by step

I put a time stamp on every step, in all processes, before changing anything. This is the kill of a
head in `crash`, at 281,000 trades/s on the disk. The longest wait was 228 ms.

| Step | ms |
|---|---|
| From the signal until the kernel has closed the process's sockets | 55 |
| A neighbour accuses it | 9 |
| The planner waits for a round of heartbeats, to see who else is gone | 66 |
| Raft commits the epochs, and the nodes hear of them | 3 |
| The stand-ins make their databases | 15 to 22 (up to 69 in another failover) |
| The epochs are recorded as open | 4 to 8 |
| A chain that kept its head answers | 1 to 2 |
| A chain with a new head answers | Up to about 45 |

I had expected the client's polls for the map to matter. They did not: the client knew the new
chains 5 to 10 ms after the nodes, and before they were open. So I left them alone.

Two steps went. The planner now asks who is left instead of waiting (f749dc8, since replaced by
[probes](failure-detector.md)), and a [stand-in is only a log](stand-ins.md).

## The return of a rack

With nodes of 128 MiB, `rack-flap` survived the loss of the rack (816 ms) and collapsed at its first
return. A minute later 475 shards took no writes. The profile had 42% in the garbage collector. The
catching up itself is small: 13 s of trades are about 7 seconds of one core. Data was in memory
for these runs, but for the last two.

| Change, added to those above it | Trades/s | What happened |
|---|---|---|
| None | 133,000 | Collapse. Two nodes had 59 and 84 MB in a heap limited to 35 |
| Stand-ins without databases; a joiner's batches follow `--memory`; few fetches at once | 121,000 | No collapse. Healthy nodes were still evicted after returns, and the longest wait was 7.2 s |
| Joiners rest when the processors are busy (768ac6e) | 122,000 | No such eviction after the last return. Longest wait 2.2 s, with 710,000 trades failed |
| The load gets its processor time (c683864) | 246,000 and 287,000 | Collapse at the first loss, twice |
| A crowded heap borrows what the store leaves unused (74108e3) | 294,000 | Stable for the three flaps that I ran. Waits of 1.6 and 0.8 s in the first two |
| On the disk, with paced returns | 197,000 | The whole scenario. Whole after 55 s. Restarted nodes had up to 139 MiB |
| Joiners fetch on credit (6c95fc5) | 200,000 | Whole after 27 s. Waits were longer: up to 7.4 s against 2.6 |

**The scenario had been measuring its own load.** In the third row the median wait sat at exactly
one second, the time after which the sender gives a trade up. Each of its threads got a twentieth of
a core, like every other thread. So the "peak" of 243,000 was the sender's too. With the cluster at a
lower priority the peak is 490,000 to 590,000, and half of that is a much harder test.

**A heap near its limit is a trap.** The limit was what remained after the store's whole share,
whether used or not. Nodes had 73 MB resident of 134, and 25 MB live under a limit of 35. A backlog
raises the live heap, the collector then takes the processor, and the backlog grows.

**How fast a joiner should go.** A fixed rate is too slow on an idle machine or too fast on a starved
one. A joiner now naps for a millisecond after each turn, and rests eight times as long as the nap
was late. That alone could starve it for good, so it may always fetch and apply four times what its
chain sends it. The last two rows show the trade: the faster return cost longer waits.

**The memory of a restart** was the log's check, which reads whole segments before the heap had any limit.

**What is left.** The membership leader shares the starved cores. In one failover it took 170 ms to
decide 374 chains and 273 ms to commit them, and the stand-ins heard of their chains 1.2 s after the rack had gone.

## Calls that timed out on open shards after a power loss

On 120 machines, calls timed out for 6 s after most shards were open ([scale](scale.md)). My first
guess was connections stuck in TCP's back-off. I put 12 to 24 nodes in one network namespace and 20
clients in another, killed the nodes behind a dead link, and made their namespace anew, so that no
reset was sent.

- **The guess was wrong,** as far as I could test it. With short logs, no call timed out later than a
  second after the shards were open, whether the network was silent for 12 s or answered with resets.
  A client's link is tied to a node's run, so the new map replaces it whatever its state. After a cut of
  3.5 s with no restart, trades resumed within a second. I could not add packet loss on this kernel.
- **With long logs the symptom appeared.** 59 of 60 chains were open within 0.2 s of each other, but their
  heads began to serve over the next 1.3 s. A recovered head may not apply its log until the opening entry has committed,
  so the whole replay comes after "open". If the outage has outlasted the callers' ten seconds, calls expire all that time.

Two thirds of a node's replay is for its joiners, which took half of the cores although no caller
waits for them. They now wait for the heads (e574b3f), and a node logs a replay that held calls up.
There is no figure for what that gained.

The nodes on 120 machines had up to 768 MiB to replay, on four cores, so this fits 6 s. It is not
proven, but the symptom was gone when [that run was repeated](scale.md#the-load-machines-were-the-tail). A chain's status still says "open" during the replay.

## Overload

Throughput was the reported miss, but the runs showed worse: accepted trades waited for seconds, also well after the surge.

| Change, added to those above it | Useful, of the peak | Median and longest wait | p99 from 2 to 3 s after, against calm |
|---|---|---|---|
| None | 89% | 1.9 s, 6.6 s | 3.0 s, 35 ms |
| The client's queue stays short when answers come in bursts (59f8b6c); a newer store too | 103% | 0.36 s, 4.7 s | 3.5 s, 26 ms |
| Flushes keep the processor when the tables are nearly full (0494255) | 92% | 0.28 s, 1.6 s | 111 ms, 31 ms |
| Tried: such flushes, and compactions that are behind, give way every 2 ms | 84% | 0.26 s, 4.4 s | 70 ms, 33 ms |

The stalls of the second row were an inversion. A flush gave way after each 16 KiB, to compactions
that kept the core for 10 ms, while 14 more flushes waited and their chains had no memory left.
The last row brought stalls back, so I dropped it. What remains after a surge is the compactions' debt, which took half of the core.

**A slow link looked like an overload.** In `join`, with 25 ms on each hop, a failover of 308 ms turned 287 trades away. The client called any lane overloaded
that held over 125 ms of work, and on that link the calls in flight alone came to that. My first fix took 250 ms to enter that state and 125 to stay in it. The next run turned none away, but a second model, reading it, showed that a slow link then never left the state. A lane now stays in it only while it holds 250 ms, or turns calls away.

## `rack-flap` at half of the peak

On 20 cores the peak is 901,000 trades/s. At half of it the machine has nothing left for a return: the rack was back in only a quarter to a half of
its chains when the next flap came, so some replicas stayed away for longer than the 90 s that a log of 256 MiB holds, and 189 needed a snapshot.
The five minutes' grace then filled the disk. At 200,000 trades/s the same scenario finishes, twice with no snapshot. I did not change the scenario. It now prints how many chains each flap hits.

## `rack-flap` on a slower machine

With a grace of 60 s and run in turn, `rack-flap` took 1.4 to 2.4 s at commit fde537c, and 1.0 to 1.9 s at b48d96b. The full run at b48d96b, at 200,000 trades/s, took 1.1 to 2.5 s, failed 4,925 trades, and was whole 21 s after the return. Both full runs at a2a42d4 were worse; [memory.md](memory.md#a-damaged-block-took-a-node-past-its-budget) compares the two builds in turn.
