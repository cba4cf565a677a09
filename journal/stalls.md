# Stalls under a crowd

## The problem

With 1,498 clients the p99 missed 10 ms now and then, even at rates that left half of the cores idle. So something stalled.

## The method

A throwaway had every process write a timeline: calls over 10 ms, tasks over 1.5 ms with their CPU time, late naps, late sends of the load, and collections. It also drew settings at random every 250 to 1,500 ms, for a least-squares fit as in [parking](parking.md#the-method). The commit "Keep the switches of the trials on stalls" has the code. Percentages are differences of logarithms, and tell of usual turns. Turns in which the load itself was late are left out.

**EPYC** is the crowd's benchmark: nine nodes of 2 cores. Its hosts withheld from 2% to a quarter of the CPU. **Xeon** is one or two such nodes, with 1,000 or 1,500 clients, on a crowded machine. Each figure is from one cluster.

## What stalled

| Cause | How it showed | What was done |
|---|---|---|
| The load's threads | In a trace of the kernel's scheduler, a loader's threads waited for each other on one of its two cores | A loader has one core. In two runs on the Xeon the p99 was 87 ms before and 6.3 after |
| A node's collections | With 4,500 connections, marking took 130 to 160 ms of CPU, the loops' write barriers 30 to 65, and sweeping 15 to 60. Calls were slow for 0.1 to 0.8 s | Less garbage, and less memory for an idle connection |
| Drafts | A save's write took 40 µs, after its goroutine had waited 0.5 to 2.4 ms for a core. The shard's later entries wait with it | A loop writes it |
| Handshakes after a stall | A late client took its nodes for silent, and dialled again. Handshakes then had a quarter of a loader's CPU, and kept it late for 15 s and more | A client no longer hangs up while bytes lie unread. A loader on the Xeon still collapsed once after that |
| The host | Tasks of 20 to 80 ms that had no CPU time | Nothing |

## What went in

**A loop writes a draft while the disk takes under 200 µs for that.** Only one loop does at a time, and one write of 1.6 ms hands the next ones back to the goroutines. So a usual disk is written as before.

| Without it: percent, with the standard error | p50 | p99 | CPU |
|---|---|---|---|
| EPYC, 56,000/s | +1 | +20 ± 8 | 0 |
| The same, on a host that withheld a quarter | −3 | −13 ± 11 | +2 |
| EPYC, 77,000/s | +7 | +11 ± 9 | +1 |
| The same, with an eighth withheld | +12 | +19 ± 12 | 0 |
| Xeon, two nodes at 17,000/s | −1 | +5 ± 4 | +1 |
| Xeon, one node that collects every second | +26 | +27 ± 16 | +2 |

Six other trials on the Xeon gave +10, +6, +5, +4, −1 and −26, with errors of 6 to 13. So it gains about a twentieth of the p99, and perhaps more near the limit.

**Less garbage.** Small entries are made in reused buffers, and four smaller sources were trimmed. Together with the work on connections, a node on the Xeon went from 14 to 7.7 MB/s at 15,000 trades/s. By a heap profile before, these five were about two fifths of all bytes. Their gain in the p99 was not timed.

**What they cost** was checked only on the crowded Xeon, with three nodes on a disk and three pairs in turn, and with the common collections below. Its noise would hide a third.

| | Before | After |
|---|---|---|
| One caller who waits: p50, ms | 1.07, 1.00, 0.98 | 0.93, 1.35, 1.45 |
| A hot key: thousands of trades/s | 161, 158, 148 | 158, 149, 176 |
| Kestrel's shape at 8,000/s: p50 | 2.8, 2.8, 3.5 | 2.7, 3.7, 2.8 |
| Its p99 | 17, 14, 12 | 7, 28, 47 |

In memory one caller had a p50 of 0.61, 0.57 and 0.48 ms before, and 0.58, 0.48 and 0.60 after. With one of four nodes killed at 5,000/s there, no call failed and the longest waited 123 ms, as before.

## Collecting together, not kept

A call passes three nodes, and waits for any that is collecting. So I had nodes collect ahead of need, at moments of the wall clock that they share, and expected a third of the slow calls. The commit "Have nodes collect their garbage at common moments" has that. Two nodes on the Xeon, which shared all chains, were then made to collect once in each turn.

| At 15,000/s, in turns of 1.2 s | Together | Apart | No collection |
|---|---|---|---|
| Calls over 10 ms in a turn: the median, and the quartiles | 3,682; 2,653 to 4,190 | 2,216; 1,269 to 6,222 | 157; 12 to 1,256 |
| The p99 against together, ±13%, and in an earlier run | | −22; −7 | −94; −44 |

**It gained nothing,** and a node would collect up to twice as often. I take it that one collecting member leaves many calls under the limit, while the delays of several add up. Nine nodes were not compared in this way.

## Tried, and not kept

| Idea | p99, percent | CPU | |
|---|---|---|---|
| Seated loops interrupt other threads as they wake | +2, +14, +11, −4; Xeon −19, −3 | 0 | |
| They also have a niceness of −15; or `SCHED_RR`. Both need a privilege, and the node collected every second | Xeon +5; +25 | +9; +10 | I had expected these to hide a collection. Probably a loop soon needs a thread that it has pushed aside |
| Three or two places in Go's scheduler for four, likewise | Xeon +35; −3 | 0 | Two add a fifth to the median |
| A seated loop lets goroutines run without a second thread | Xeon −9, +11 | 0 | New threads would inherit its one core |
| The second look comes after the reads, and not after the steps | −4, −24, −5, −12; then −7, +5, +1 | −1 | The last three have half the error, and add 3 to 13% to the median |
| A peer's packets are always acknowledged at every fourth read | +26; Xeon −1 | 0 | |

## The period

A period that goes by calls was to replace the one that goes by streams. Under a crowd both reach the same limit, so the question is only that limit, which is 750 µs with two seats.

| 1,000 µs instead, on the EPYC | p50 | p99 | CPU |
|---|---|---|---|
| 1,498 clients, 56,000/s | +16 | +9 ± 6 | −7 |
| 70,000/s | +19 | +17 ± 6 | −4 |
| 28 clients, 105,000/s | +14 | +11 ± 4 | −6 |

Four earlier trials of 1,100 µs gave −10, −35, −27 and +8, and I nearly took them for a gain. They had more switches and fewer usual turns. A period of 450 µs gave +6, −4, +14 and −10, for 3 to 8% more CPU. **The rule stays as it is.**

## Seats and the allowance

**Seats still pay.** Without them the p99 was 36 ± 12% longer on the EPYC and 39 ± 4 on the Xeon, for 8 and 17% less CPU. One seat for two lost 30 to 42%, and 21 on the Xeon.

The adaptive allowance made no difference in memory against a fixed 8 or 256 MiB/s: −1 and −4 ± 4 on the Xeon. Near the limit it stays at its least anyway. It is there for disks, on which it was not compared, so it stays too.

## Trades between realms on a disk

Five nodes on ten cores and one disk, at 40,000/s of which 97% crossed, had a p50 of 18 ms and a p99 of 37. The host withheld 6%. A round of the log took 1.5 ms, and each log was in one for 85% of the time. A commit so waits for a part of one round and all of the next on its slowest member, and the caller waits for two commits. No clock at all gained 7 ± 5% of the p99, for 10% more CPU. **So the rounds are not what they wait for,** and 10 ms needs one commit in the place of two, which is another protocol.

At their peak on the Xeon, 34,609 calls failed in 15 s. The first had waited too long in the client's queue, which 65,536 calls in progress fill for 1.5 s. That was not changed.

## What stands in the way

CPU. At 77,000/s on the EPYC, with 2% withheld, the nodes used 1.53 to 1.92 of their 2 cores. In each second a node's loops spent 985 ms on streams, 642 on steps and 48 on the log. The usual turn had a p99 of 17 ms. On another host it had 9 ms at 70,000/s, and 7 at 56,000.

110,000/s allow 164 µs for a trade on full cores, and those runs took 200 to 250. A p99 of 10 ms needs about a fifth of the busiest node to spare, so a trade would have to take about 120.
