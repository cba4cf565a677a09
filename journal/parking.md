# Parking, and rounds that never finished

With [seats](seats.md), nine nodes of 2 cores had a p99 of 8.5 ms at 85,000 trades/s, and 11 at 115,000. On so flat a curve, a tenth off the p99 is worth far more than a tenth off the CPU. A profile showed no function above 4%, so I looked for waits.

## The method

Earlier trials compared a few turns of each setting, and could not see a tenth. Here every process drew the same dozen settings at random from the wall clock, anew every 300 ms. A least-squares fit of each turn's figures then took their effects apart, together with those of collections and of stolen time. So each setting is on in half of all turns. Percentages are differences of logarithms. The fit leaves out the third of the turns with the most stolen time, and counts no turn for more than twice the median. It therefore tells of usual turns, and little of rare stalls.

All ran on virtual AMD EPYC machines, with `scripts/wide.sh`, nine nodes and 450 realms, or 150 for callers who wait. Each trial is one cluster. The commit "Keep the switches of the trials on parking" has the code.

| Trial | Trades/s | Turns | CPU stolen | Standard error of p50, p90, p99 and CPU, in percent |
|---|---|---|---|---|
| A | 120,000 | 94, until the throwaway crashed | 1% | 2.8, 4.2, 5.1, 0.5 |
| B, with spinning | 110,000 | 445 | **23%** | 1.9, 2.7, 3.0, 0.7 |
| C, with that and finished rounds | 120,000 | 256 | **12%** | 1.4, 2.0, 2.8, 0.7 |

With so much stolen, B was an overload for long stretches: 2.1 million calls failed, and 254 in C. Both audits passed.

## What went in

| Change, in percent | Trial | p50 | p90 | p99 | Servers' CPU |
|---|---|---|---|---|---|
| Loops spin for their locks | A | −10 | −9 | −9 | +1.5 |
| A round gets a second period to finish | B | −7 | −8 | −9 | −0.3 |
| And a third | C | −3 | −3 | −2 | −1.2 |
| A period of 770 µs. It is now 750, with several seats | C | −10 | −8 | −9 | +5.1 |

- **Locks.** Tasks that lasted over 1.5 ms took 140 ms of each second on a node. Loops were parked on locks for 30, half of that on a stream's queue. A seated loop that parks needs a second thread to wake it, and that one waits for a core. So the locks of streams, queues and the log now spin as the pool's did. In the trial those of the store and the ledger spun too, but no loop had waited for them.
- **Rounds.** When a round outlasted its period, the next began at once. The writes that it had left then waited behind all the new reads. Now a round runs on for up to three periods. So it lengthens by itself under load, and the period can be shorter. With one seat it stays at 1 ms, since CPU counts for more than latency at such a rate.
- **Garbage.** A turn in which any node collected had a p99 that was 32 to 43% longer, and one turn in seven had that. Two functions that were allocated for each frame and two lists that grew in each flush were a quarter of all bytes allocated. They are now reused or sized ahead. That was not timed alone.
- **The load's garbage** lengthened a turn's p99 by 12 to 26%. `scripts/wide.sh` now gives any build's load `GOGC=400`, so one turn in fifty has it, where one in ten to twenty-five had.

| 64 callers who wait, in percent | CPU stolen | p50 | p90 | p99 | Servers' cores |
|---|---|---|---|---|---|
| Loops spin for their locks | 0.3% | −2.7 | −9 | −18 | +3 |
| A loop without a clock looks for events for 80 µs before its nap | **23%** | −12 | −7 | −4 | +10 |

A crowded host flatters the second, since an idle core is slower to come back there.

## Tried, and not kept

| Idea, in percent | Trial | p50 | p90 | p99 | CPU | Why not |
|---|---|---|---|---|---|---|
| A peer's packets are acknowledged at every fourth read | A; B | 0; −2 | −5; −4 | −7; −5 | −0.6; −1.0 | After a loss, a small window would wait for a delayed acknowledgement, and streams resend after 20 ms. Not tried with losses |
| The Go heap on huge pages, node by node | B | | | | −4.4 | No gain in the p99 showed. It needs the heap's addresses, and unsettles the memory's accounts. Systems with huge pages set to `always` have it anyway |
| Spinning goes on for 2 ms, with yields | B; C | −5; −1 | −5; −2 | −4; −4 | +1.3; 0 | Shown only on crowded hosts, and a crowd of waiters would spin that long each |
| Other threads have slices of 30 ms | A; B; C | −5; −1; −2 | −8; −3; −4 | −5; −3; −3 | About 0 | A thread that never yields would hold up a loop as long. Callers who wait lost 4% in one trial |
| Loops have slices of 20 ms | A; B; C | −3; 0; +4 | −4; 0; +6 | −8; +2; +7 | About 0 | |
| Loops interrupt other threads as they wake | A | +3 | +8 | +15 | 0 | |
| A nap keeps its place in Go's scheduler | A | +1 | +3 | +10 | −0.7 | |
| A loop unpins itself to let goroutines run; does that sooner; yields its core every other round | B | +2; +2; −1 | +2; +2; 0 | +3; +2; +2 | About 0 | |
| A period of 1.3 ms | C | +11 | +10 | +12 | −3.5 | |
| No second look; a third | B; C | +8; 0 | +5; +2 | +3; +2 | −2.7; −1.1 | |
| Clients are answered as early as peers; the log is written after peers | C | +6; +4 | +4; +3 | +5; 0 | 0; +2.2 | |
| A client's pause is half as long; 1.6 times | A; C | +11; +3 | +11; +2 | +9; +3 | +2.1; −2.1 | The second saves the load 7% |

The program's code cannot go on huge pages on those machines' kernel. A profile-guided build had [saved 3 to 6%](seats.md#tried-and-not-kept) of the CPU. It adds 190 CPU seconds to each first build, so tests could not afford the program that ships.

## Against release 0.5.0

Static builds of 70dad0d and d35c4129 and PostgreSQL ran in turn on nine nodes, by [the manual's commands](figures-of-0.6.0.md#a-wide-cluster). No call failed, and every audit passed. On a calm host each first climbed steps of 3 s. It then ran for 60 s on a fresh cluster, at the highest rate that had kept a p99 of 9 ms, or else at the lowest.

| Thousands of trades/s: p99, ms | Steps of 3 s, calm host | 60 s, calm host | 60 s, busy host (CPU stolen) |
|---|---|---|---|
| 0.5.0 | 40: 10.6; 48: 13.1; 56: 18.2; 64: 34.8; 72: 19.7; 80: 24.7 | 40: 8.2 | 48: 11.4 (7.4%) |
| d35c4129 | 80: 6.3; 95: 5.9; 110: 6.8; 125: 10.3; 140: 8.3; 155: 15.9; 170: 21.0 | 140: 9.4 | 140: 49.7 (7.3%); 90: 103 (10.7%) |
| PostgreSQL | 40: 8.1; 48: 8.5; 56: 10.8; 64: 10.8; 72: 12.2 | 48: 10.5 | 48: 164 (32%) |

The targets are 2.5 times 0.5.0 and twice PostgreSQL. **Both were met once, on the calm host, and not repeated.** The rates there are 3.5 and 2.9 times. The first is too kind, since 0.5.0 had room left at 40,000 and held 45,000 below, which gives 3.1. None of the three kept 10 ms in its worst 10 s: 11.0, 14.3 and 11.5, in the table's order.

On the busy host nothing held, and 0.5.0 came far nearer than the new build. The stolen share moved too much to say why. The pinned loops may suffer more from a stolen core, which was not tested.

### At 28940744

Static builds of 70dad0d and 28940744 ran in turn, each with its own generator under `GOGC=400`. PostgreSQL had a p99 of 9.9 ms at 50,000 trades/s on the first host. On the second it had 12.1, and 44.5 at 60,000. The figures include all changes since that release, whose shares were not taken apart. On the first host the second pair's rates followed from the first pair's misses.

| Nine nodes, 60 s | 0.5.0: trades/s; p50; p99; CPU stolen | The p99 now, at twice that rate |
|---|---|---|
| First host | 55,000; 4.0; 15.9; 4.0% | 11.7 |
| First host | 45,000; 2.9; 8.4; 1.7% | 9.7 |
| Second host | 55,000; 4.4; 16.8; 2.6% | 24.2 |

| Case | Target | 0.5.0 | Result |
|---|---|---|---|
| The rate at a p99 of 10 ms | 2.5 times | Above | **Missed:** 2.0 times on the first host, or about 93,000 against 47,000 by interpolation. On the second neither held its rate, and the ratio is probably less |
| At 40,000/s | 180 µs and 6 packets | 427, 414, 425; 8.7, 10.1, 10.3 | **Missed:** 243 to 328 µs, and 7.0 to 7.6 |
| 64 callers who wait | 1.25 times | 40,900, 47,600, 42,800 | 1.52, 1.09 and 1.31 times. The host stole 9% from the new build's second run |
| 1,000 clients | 70% | | Not measured again |
| One hot shard on three nodes, for 2 s, in the build of trial C | None slower | 203,000, 160,000, 151,000 trades/s; 942,000, 843,000, 835,000 gets/s | 177,000, 172,000, 170,000; 867,000, 837,000, 849,000 |

**The CPU at 40,000/s is worse than the 220 to 237 µs below,** while 0.5.0's is as it was. The host and the number of realms differ, and the two builds did not run in turn. But I suspect the shorter period. At that rate a node uses nearly one core, which is where it takes a second seat. That seat and the shorter period both cost CPU, and so keep it there. I had expected such nodes to stay at one seat. The period should probably shorten only from about 1.4 cores, which [was done later](sparse-streams.md#where-the-network-is-quick).

### Before these changes

Release 0.5.0 and the build with seats ran in turn, three times each, on a calm host. **The runs were short:** 4 s at each rate and 2 s for callers who wait, with `AGE=0`. No call failed, and every audit passed.

| Twelve nodes, `REALMS=450` | 0.5.0 | Seats |
|---|---|---|
| At 40,000 trades/s: CPU µs a trade | 427, 431, 421 | 230, 237, 220 |
| Packets that the servers send for a trade, by `ss` | 11.2, 11.7, 10.8 | 7.1, 7.1, 6.5 |
| Trades' p50; gets' p50, ms | 2.3, 2.3, 2.3; 2.3, 2.3, 2.3 | 3.2, 3.3, 3.3; 2.7, 2.7, 2.8 |
| Trades' p99, ms | 6.6, 6.2, 7.4 | 7.2, 6.5, 6.2 |
| 64 callers who wait, with no gets or logins: trades/s | 49,300, 49,800, 49,800 | 59,400, 55,400, 56,000 |

The load fills its 8 cores from about 100,000 trades/s, so rates at a p99 are with `NODES=9` and `--skip-cost`. The rows that name their clients are from another host, with `--players 20` and steps of 3 s. It stole up to 6% of the CPU in the first run. `CLIENTS=1000 LOADERS=2` had three steps of warm-up.

| Nine nodes | Trades/s | p99, ms |
|---|---|---|
| 0.5.0 | 40,000 | 10.9, 6.7, 7.3 |
| | 50,000 | 13.0, 7.8, 8.5 |
| | 60,000 | 17.5, 9.5, 8.4 |
| Seats | 85,000 | 11.3, 8.8, 8.3 |
| | 100,000 | 10.8, 10.3, 11.8 |
| | 115,000 | 20.4, 10.4, 12.1 |
| Seats, with 32 clients | 85,000 | 13.6, 8.9, 8.5 |
| | 100,000 | 14.3, 11.1, 9.0 |
| | 115,000 | 16.3, 11.3, 11.5 |
| Seats, with 1,000 clients | 40,000 | 58, 6.9, 7.6 |
| | 50,000 | 7.7, 8.3, 9.7 |
| | 60,000 | 182, 13.2, 106 |
| | 70,000 | 22, 17.2, 63 |

So 85,000 trades/s mostly keep a p99 of 10 ms, against 60,000, the most that 0.5.0 was offered. No run lasted a minute. With 1,000 clients nearly every call is a packet of its own, and the load takes 8 of its 14 cores at 50,000/s.

## Wrong guesses

- Letting other goroutines run takes a seated loop 5% of its time. I took that for the price of the hand-over between threads, but without a hand-over nothing was gained. It is probably those goroutines' own work.
- I expected a shorter pause in the client to shorten the median. Near the limit its packets cost more than it saves.
