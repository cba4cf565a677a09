# Where the time goes on 120 machines

The main job is Kestrel's peak: 400,000 trades/s with their gets, saves and logins, on 120 machines with 600 shards. It ran once, at b9248e47, from [plans/kestrel.toml](../scripts/scale/plans/kestrel.toml).
The machines had 4 cores, and 40 more made the load with 160 clients. TLS was on, and a tenth of the trades were between realms. All audits, `catena verify` and `promisecheck` passed.

**The machines and the rate are the full size, and the data is not.** It was 2 million players and 150 GB, a twentieth of Kestrel's. These disks have 25 GB free, and the full data needs 75 on each.
The machines are virtual, and their network goes through tunnels that use their own cores.

## The table

The trades' column is the third of three steps of 16 s at 400,000/s. Shares are those of the mean storage machine's four cores, up to the moment when 90% of the load machines had finished.

| | Loading 150 GB | A trade, at 400,000/s | Auditing 150 GB |
|---|---|---|---|
| **It took** | 64.6 s | Typically 49 ms. The slowest 1% took over 242 ms, and the slowest call 2.2 s | 20.5 s |
| **The limit** | 24 s | 23 ms, and 96 ms for the slowest 1% | 8.0 s |
| How that was counted | The 85 core-seconds that each machine used, over the 3.6 cores that its host left it | Five bare TCP hops beside the load (21 and 93 ms), and three logs' writes and syncs of 0.74 ms | 3.75 GB for each load machine, at the 469 MB/s that the best of them reached |
| Times the limit | 2.7 | 2.1, and 2.5 | 2.6 |
| **Half; 90%; the last** of the load machines | 64.3; 64.6; 64.6 s | Their p99: 222; 261; 434 ms | 10.6; 14.8; 20.5 s |
| The same of the storage machines | Not timed | Their mean commit: 25; 36; 58 ms | Not timed |
| Computing | 18% is Catena, which was not profiled | 11%, and 2% to wake threads and in other system calls | 22% is Catena, which was not profiled |
| Sending: Catena's sockets and TLS | In the 18% | 5% | In the 22% |
| Sending: the tunnels, with the kernel's threads | 15% | **33%** | 12% |
| Disk: the CPU in calls on files | In the 18% | 6% | In the 22% |
| Waiting: stolen by the host | 10% | 10% | 6% |
| Waiting: idle | **58%** | 32% | **60%** |
| Time in which the disk was busy | 16% | 28% | 7% |
| Catena's threads that were ready, and had no core | 0.8 | 2.1 | 0.5 |
| **What was waited for** | Weak storage machines | Of the 49 ms, 21 are the hops and 2 the logs. The other 26 are in the clients' and nodes' queues, which I did not time apart | The load machines, which took in 244 MB/s each |
| **Why the last were last** | There was no tail, since every loader writes to nearly all shards. Seven machines were called slow, and the two with the longest queues had 2 cores stolen | Slower machines: the last load machine had 2.0 cores stolen, and the last storage machine 1.9, with the usual work | A slower machine: the last four had 1.1 to 1.8 cores stolen, against a median of 0.14 |

The first two limits take today's work for granted, so the hardware's own are lower. The shares come from `/proc` each second, and Catena's part of the trades' is divided by 12 s of CPU profiles from all 120 nodes. The tunnels' share is what was busy outside Catena.

## Pushed further

| Trades/s offered | Applied | p50; p99, ms | Bare hops' | Failed calls | Catena's cores on a machine | Idle |
|---|---|---|---|---|---|---|
| 400,000, just after the loading | Nearly all | 67; 836 | 28; 405 | 902, and about 2,300 in the warm-up | 0.9 | 1.2 |
| 400,000 | All | 54; 356 | 23; 153 | 0 | 1.0 | 1.3 |
| 400,000 | All | 49; 242 | 21; 93 | 0 | 1.0 | 1.3 |
| 800,000 | 795,000 | 83; 3,457 | 22; 320 | 0.5% | 1.2 | 1.1 |
| 1.2 million | 1.19 million | 151; timed out | 26; 160 | 2.6% | 1.3 | 1.0 |

At 1.2 million a trade with its other calls costs Catena 128 µs. The tunnels and the hosts leave it 2.2 cores of a machine, so the limit is 2.1 million. Calls fail from well under half of that.

## What stands in the way

- **The weakest machine sets the rate.** At 800,000 the median head committed in 39 ms. One with 2 cores stolen took 1.6 s, and was put out only 15 s into that step. Across the machines at 400,000, a head's commit time follows its stolen time (a correlation of 0.72), and not its writes (-0.28).
  A fixed piece of work took 228 µs at the median and 290 at most, so it is not the processors' speed. Chains move off such a machine only after it lags, and it has as many replicas as any other until then.
- **Packets cost more than the work.** The tunnels took 1.2 to 1.4 cores at every rate, for 16,000 to 18,000 packets a second each way. A node's threads queued for a core although one was idle on average. Some of the tunnels' threads seem to have a higher priority, which may be why.
  That is the network here, and a real one would cost far less. Fewer packets and fewer hand-offs between threads are what Catena can do about it.
- **Slow writes mostly are trades between realms, or wait for one.** The nodes logged 1,374 writes of over 50 ms in the table's step, and 84% spanned partitions or had met keys that such a commit held. That log is a limited sample. A hold lasts for several trips along chains, so it multiplies whatever the network costs.
- **A bulk load sends much twice.** The loaders sent 233 GB for 150, while the nodes passed on just the 300 that two more copies need. I take the rest for large writes that a node received and turned away, and did not count those. The load began at 5.1 GB/s, and fell to 2.1.

None of these was changed after the run. [The runs on 12, 60 and 500 machines](separate-machines.md) have the faults.
