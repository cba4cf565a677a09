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

## The final comparison

0.7.0 (3db67af6) and a759ff3e ran in turn on an otherwise idle EPYC of 32 cores, with steps of 10 s. Both had the newer script and load: 14 loaders of one core and a skew of 0.92, where the target was set with 7 loaders and 0.8. One unrecorded run warmed the machine up, and no other was left out.

```sh
CATENA=SERVER LOAD_CATENA=NEWER START_IN=16 scripts/crowd.py RATES
```

0.7.0 scored 49,000, 56,000 and 56,000, and the newer build 70,000 three times. The medians are 56,000 and 70,000. **The target of 110,000 is missed.**

**The ratio of 1.25 may flatter.** We chose 0.7.0's rates from [a trial](lone-calls.md) in which it missed 42,000, and here it twice held the highest of them. It was not offered 63,000. The host also took more from it: in the order below, the machine's cores waited 130, 3.0, 29, 16, 1.8 and 1.7 s for the host's. In the last pair, which was calm, a trade at 56,000/s took 259 µs against 204.

The waits are p99s in ms.

```text
0.7.0, run 1
28000: did 28040 cross=20.7 login=14.9 read=10.6 save=29.6 trade=13.8 failed=0 cpu_us=457 load_cores=5.0 stolen=4.4% misses read, trade
35000: did 34953 cross=17.2 login=10.9 read=7.8 save=28.7 trade=10.3 failed=0 cpu_us=409 load_cores=5.7 stolen=3.0% misses trade
42000: did 42027 cross=15.9 login=11.8 read=7.3 save=27.8 trade=9.5 failed=0 cpu_us=347 load_cores=6.3 stolen=0.2% holds
49000: did 49078 cross=15.2 login=10.5 read=7.3 save=27.4 trade=9.0 failed=0 cpu_us=297 load_cores=6.9 stolen=0.1% holds
56000: did 55958 cross=68.1 login=23.7 read=23.8 save=43.5 trade=30.6 failed=0 cpu_us=270 load_cores=7.5 stolen=0.1% misses cross, read, trade
audit=ok score=49000
a759ff3e, run 1
49000: did 48960 cross=13.1 login=8.0 read=6.4 save=24.6 trade=7.0 failed=0 cpu_us=236 load_cores=6.9 stolen=0.1% holds
56000: did 56103 cross=17.8 login=11.2 read=7.9 save=25.0 trade=9.1 failed=0 cpu_us=224 load_cores=7.5 stolen=0.2% holds
63000: did 62985 cross=11.9 login=9.5 read=6.1 save=25.0 trade=6.8 failed=0 cpu_us=226 load_cores=8.0 stolen=0.1% holds
70000: did 69956 cross=12.8 login=9.9 read=6.5 save=25.3 trade=7.3 failed=0 cpu_us=212 load_cores=8.5 stolen=0.1% holds
77000: did 77063 cross=30.8 login=16.3 read=12.5 save=30.0 trade=15.8 failed=0 cpu_us=200 load_cores=8.9 stolen=0.1% misses cross, read, trade
84000: did 84020 cross=62.5 login=31.1 read=29.2 save=43.5 trade=34.8 failed=0 cpu_us=189 load_cores=9.7 stolen=0.1% misses cross, read, trade
audit=ok score=70000
0.7.0, run 2
28000: did 28018 cross=13.2 login=7.5 read=6.0 save=24.6 trade=7.0 failed=0 cpu_us=366 load_cores=4.7 stolen=1.0% holds
35000: did 34864 cross=15.1 login=8.2 read=6.5 save=25.5 trade=8.3 failed=0 cpu_us=361 load_cores=5.6 stolen=0.7% holds
42000: did 41922 cross=10.8 login=7.2 read=5.0 save=25.2 trade=6.2 failed=0 cpu_us=332 load_cores=6.2 stolen=0.3% holds
49000: did 48949 cross=21.6 login=12.9 read=8.6 save=27.4 trade=10.9 failed=0 cpu_us=301 load_cores=7.1 stolen=0.6% misses trade
56000: did 56051 cross=15.5 login=10.7 read=7.4 save=28.0 trade=9.3 failed=0 cpu_us=280 load_cores=7.8 stolen=1.0% holds
audit=ok score=56000
a759ff3e, run 2
49000: did 48935 cross=12.2 login=8.0 read=6.2 save=24.7 trade=6.7 failed=0 cpu_us=248 load_cores=7.1 stolen=0.3% holds
56000: did 55925 cross=10.9 login=6.9 read=5.3 save=24.4 trade=6.0 failed=0 cpu_us=214 load_cores=7.5 stolen=0.1% holds
63000: did 63092 cross=40.7 login=14.5 read=14.8 save=26.8 trade=20.2 failed=0 cpu_us=219 load_cores=8.0 stolen=0.1% misses cross, read, trade
70000: did 70026 cross=14.8 login=9.9 read=7.2 save=25.1 trade=8.1 failed=0 cpu_us=208 load_cores=8.5 stolen=0.1% holds
77000: did 77104 cross=37.1 login=19.5 read=17.5 save=33.5 trade=21.6 failed=0 cpu_us=206 load_cores=9.4 stolen=0.9% misses cross, read, trade
84000: did 84002 cross=86.0 login=32.6 read=34.6 save=44.8 trade=41.5 failed=0 cpu_us=195 load_cores=10.2 stolen=1.2% misses cross, read, trade
audit=ok score=70000
0.7.0, run 3
28000: did 27987 cross=9.8 login=5.5 read=4.4 save=24.3 trade=5.3 failed=0 cpu_us=339 load_cores=4.6 stolen=0.1% holds
35000: did 34967 cross=9.9 login=6.1 read=4.5 save=24.6 trade=5.5 failed=0 cpu_us=311 load_cores=5.3 stolen=0.1% holds
42000: did 41935 cross=19.1 login=9.7 read=7.2 save=25.3 trade=9.3 failed=0 cpu_us=295 load_cores=6.0 stolen=0.1% holds
49000: did 48949 cross=20.2 login=7.6 read=7.5 save=25.7 trade=9.7 failed=0 cpu_us=269 load_cores=6.5 stolen=0.1% holds
56000: did 55973 cross=13.7 login=9.0 read=6.5 save=26.8 trade=8.3 failed=0 cpu_us=259 load_cores=7.4 stolen=0.1% holds
audit=ok score=56000
a759ff3e, run 3
49000: did 49031 cross=10.8 login=6.9 read=5.2 save=24.2 trade=5.9 failed=0 cpu_us=219 load_cores=6.4 stolen=0.1% holds
56000: did 56025 cross=13.7 login=8.1 read=6.8 save=24.7 trade=7.1 failed=0 cpu_us=204 load_cores=7.1 stolen=0.1% holds
63000: did 63020 cross=10.9 login=7.8 read=5.6 save=24.7 trade=6.1 failed=0 cpu_us=196 load_cores=7.6 stolen=0.1% holds
70000: did 70193 cross=15.7 login=11.5 read=7.9 save=25.7 trade=9.1 failed=0 cpu_us=202 load_cores=8.4 stolen=0.1% holds
77000: did 76977 cross=23.9 login=15.7 read=11.2 save=28.7 trade=13.9 failed=0 cpu_us=192 load_cores=8.8 stolen=0.1% misses read, trade
84000: did 83530 cross=86.0 login=33.8 read=35.6 save=45.1 trade=38.1 failed=0 cpu_us=190 load_cores=10.1 stolen=0.2% misses cross, read, trade
audit=ok score=70000
```
