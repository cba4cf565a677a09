# A quick return, and quick copies

## A reboot copied the whole machine

The log's cap of 1.5 GiB reached back 60 to 95 s at one Kestrel machine's 10,000 trades/s, and the grace period is 300 s.

| Option | Verdict |
|---|---|
| A larger cap at all times | A log of 24 GiB for good, for an event that is rare. Not built |
| Fetch the gap from the stand-in, which keeps all of it | There may be no spare node, and it lacks the entries from before it joined. It is still asked |
| Send only the tables that differ | Replicas flush and merge independently, so they share none. Not built |
| Let the log grow while a chain lacks a full member | **Chosen.** It has no new format or message |

The bound is an eighth of the free space, as before, and 16 caps, since each checkpoint lists every segment. The price is that a growing log
writes zeros for each segment, where it would use an old one again.

With three nodes and 15 shards in memory, at 10,000 trades/s, a node was away for 240 s. No shard came by snapshot, and the cluster was whole
14.4 s after its start. A peer's log had 6.8 GB. No call failed, and the longest trade took 23 ms. That is one run on a crowded machine.

[With 9 GB a node](figures-of-0.6.0.md#a-nodes-return), again no shard came by snapshot, and the aim of 60 s was met. A peer's log had 3.7 GB, and the audit passed. But the longest trade took 727 ms, and the p99 of the whole 280 s was 79 ms. The run did not record when those waits fell. I suspect the catching up, and have not traced it.

## A copy stayed at its floor

A join ran at 85 MB/s with most cores idle, because the source's allowance stayed at its least. I expected slow syncs, but none was. The scheduler
called the cores crowded whenever some goroutine was runnable. A copy wakes goroutines itself, and a third of its looks found one whose thread
was still waking up, on 32 cores. Each such look also cost a nap, which by itself held the copy to the floor.

Now the cores are crowded only if running and runnable goroutines outnumber them. Single runs of a join of 2.37 GB at 5,000 trades/s, in memory, on 12 cores of a crowded machine:

| | `--copy-rate` | Seconds | Trades' p99 before; meanwhile, ms |
|---|---|---|---|
| Before | 200 MiB | 27.4, 27.4 | 2.7; 3.8 and 5.2; 4.0 |
| Before | 400 MiB | 15.2 | 2.2; 2.8 |
| After | 200 MiB | 12.1 | 2.1; 2.8 |
| After | 400 MiB | 7.1 | 2.8; 8.4 |

A shard of 5 GB has about 6 GB of files, so 25 s need 240 MB/s. The default rate became 320 MiB, and the floor stayed at 80.

## The join at size

`torture join --kestrel` on a quiet machine, in memory, one run: 5 GB in 26.0 s, with a p99 of 7.4 ms. **That misses the target of 25 s.** The history and the audit passed, and a time limit ended the run before its last checks.

With no load, a copy of 2.25 GB ran at just the rate, and everything around it took 0.3 s. So the rate explains about 18 s, and the other 8 s were not traced. A higher default might close the gap, but 400 MiB tripled the p99 above, and was not measured at this size.

One run of 314b7075 with 384 MiB took 46.6 s, with a p99 of 164 ms. **The host stole 42% of the CPU time that the machine asked for,** so the run says nothing about the rate, and the default stays. No trade failed, and the history and the audit passed. A time limit again ended it before the replicas were compared.

## Verifying while sending

The source verified each file before it sent it. In a profile that took 0.67 s for each GB, and the rate makes up for only 10 ms at a time. So it now verifies a file while sending it. The receiver uses nothing until the stream's end, which a damaged file never lets come.

I expected 2 to 3 s from that, and **saw no gain:** the join took 26.9 s, with a p99 of 5.9 ms. That is one run of 2902913a on a calm host, with no old build beside it, and without the scenario's second copy. Every check passed. The snapshot took 26.0 s of it, and catching up 0.7. The next thing to find out is the snapshot's real size: in the return above, databases took up to 1.5 times their live data. At that ratio the rate alone would explain 22 s.
