# What an overloaded head does first

## The problem

Offered five times their capacity in Kestrel's shape, three nodes of one core did 22% of their peak's trades, but 108% of its saves and 135% of its gets.

My first guess was that each kind has a queue of its own, and nothing weighs them. That was half of it. Each step was meant to take a
batch of each kind, but behind the queues all writes share one backlog, from which a step took 32 KiB. One save filled that, so a step ran a
few trades and a save. And the saves that came in meanwhile filled the backlog, which then turned the trades away.

## Options

Single runs of 10 s at five times the peak that was measured just before, with the files in memory, on a crowded machine. The load's cores
were nearly full in some, which lowers the gets.

| Change | Trades | Saves | Gets |
|---|---|---|---|
| None | 22% | 108% | 135% |
| A large write counts a sixteenth of its bytes in a batch | 41% | 86% | 101% |
| While small writes have a backlog, they earn the saves' bytes, 8 for each of their own | 67% | 72% | 77% |
| Both (**chosen**), four runs | 88%, 81%, 97%, 88% | 69%, 61%, 69%, 64% | 42%, 40%, 148%, 128% |
| Both, and reads get half a step's budget while any head of the node is behind | 105% | 110% | 110% |
| The same with a quarter of the budget, and 6 bytes | 122% | 82% | 45% |

The rule for reads was left out. It needs state that all replicas share, slows reads on a node whose cores are idle while its disk is behind,
and its gain is within the spread of these runs.

Two options were not built. Shedding in the client sees what is offered, but not what other clients send. Keeping the mix that the node had
before the overload has no answer for a node that starts in one.

The allowance applies only after a batch of 8 KiB of small writes. Otherwise one partition's slow calls, of a few bytes each, would stop all saves of its shard.

## A bulk load on a slow network

On 120 machines a bulk load had nodes called slow 27 times, and 25 of 40 loaders gave up. It repeats on one machine: 16 nodes in a network namespace, with
`tc` capping each node's port at 160 to 320 Mbit/s and one at 100, and six loaders with 64 commits of 1 MiB each under way. Single runs, of 2.3 GB:

| Build | Loads end after | Calls refused | Called slow |
|---|---|---|---|
| As it was, two runs | Five or six of six gave up | 11,800 in one | 4 times, all sound nodes; once, the weak one |
| A loader that waits | 62 to 72 s | 5,400 | Once, the weak one |
| And the changes below | 57 to 59 s | 3,100 | Once, the weak one |

- **Loaders that wait for their answers all come to wait for the slowest shard,** while other nodes fall idle. Its queue was over a minute long even with no waste, so
  the loader now gives up only when none of its writes has ended for a minute. It also no longer ends a call each 10 s, which had sent the oldest calls to the back of the queue.
- **A node refuses a large call only after it has received it.** The client sent it again within milliseconds, and doubled its limit in each round trip, so the 2,250 calls were sent about six times each.
- **Round trips were compared among nodes of like CPU load.** A node whose link was full of writes was held against idle ones. Peers now need half its writes too.

The weak node is the subject of [floods](floods.md). A call that a program sends anew still joins the back of its client's queue.

The trial with the rule for reads is a patch in commit 1110ba71.

## The first try against the target

At 80ec241e, on a quiet machine, three runs of each build in turn, 15 s at five times the peak that each had just shown. All audits passed. The load used 11 of its 13 cores.

| | Trades | Saves | Gets |
|---|---|---|---|
| 0.5.0 | 18%, 15%, 16% | 85 to 101% | 122 to 152% |
| Now | 53%, 68%, 62% | 26 to 34% | 53 to 74% |

The target of 85% is missed. All three kinds now fall, while the nodes' cores stay full, so the rest goes elsewhere: logins ran at over four times their rate at the peak, and refusals cost too.

## Where the rest went

Profiles of all three nodes, in percent of their CPU. They are from two runs on a quiet host, with the trial's rules for large calls but none for small ones.

| | At the peak | At five times that |
|---|---|---|
| Executing and applying writes | 27, 28 | 18, 14 |
| Collecting garbage | 0.6 | 9, 10 |
| The backlog, and refusals | 2 | 8 |
| Reads, and fetching for them | 9 | 15, 18 |

The nodes refused 220,000 calls a second, about as many as they served. A client that always has more to send doubled its limit in each round trip.
And a lane sheds only once 64 calls wait in it, which those of logins and saves hardly reach. Their calls were sent again until they got in.

Single runs of 10 s, as shares of the peak just before. The host took CPU from all but the third and the last, and halved the peak of the first and the fourth, so read the rows for the mix and not for the level.

| Trial | Trades | Saves | Gets | Logins |
|---|---|---|---|---|
| None | 80% | 48% | 118% | 421% |
| A pause that doubles after each refused large call | 43% | 23% | 43% | 357% |
| That, and heavy calls shed as the light ones are | 57% | 25% | 99% | 130% |
| The latter alone | 111% | 61% | 183% | 214% |
| Both, and half a step for reads while a head is behind | 81% | 36% | 101% | 130% |
| Both, without the saves' allowance | 38% | 26% | 111% | 145% |

I had expected refused saves to be the main cost. The longer pause showed no gain, and was left out. The trial is a patch in commit 8a9d251b.

## Shedding evenly

- **While a queue stands, the limit moves by an eighth,** down at a refusal and up in a round trip. Growth by one call would keep a large lane starved long after the overload, as [the credit](bugs/credit.md) did.
- **Saves are shed as their shard's small writes are, and scans as its gets.** Gets do not follow writes, or a slow disk would cost reads that a member could answer.
- **A step takes half as much from a backlog of reads as from one of writes.** That needs no shared state, and a node with an idle core only steps more often.
- **A partition's large calls alternate with its small ones.** Behind them, saves outlasted their parcels and were sent and written twice. The nodes now write 55 kB of drafts for a save in an overload, against 53 at the peak.
- **A large call keeps its buffer in the backlog,** where all buffers of its batch had been left to the garbage collector.

A share that the node computes and tells its clients was not built. It would also even out clients that send only logins, but it needs a share for each partition, and a new message.

Single runs of 12 s, with three nodes on one core and eight clients on two, of a crowded machine. Its speed drifted: after the last run the peak itself was 76% of the one before. So the refusals and the mix count here, and not the level.

| Build | Refused a second | Trades | Saves | Gets | Logins | Executing and applying, at the peak and beyond |
|---|---|---|---|---|---|---|
| Before | 44,700 | 98% | 49% | 82% | 332% | 27%, 26% |
| The limit, even shedding, the reads' turn and the buffers | 4,700 | 97% | 86% | 83% | 148% | 30%, 27% |
| And heavy calls are neither queued nor sent twice | 4,300 | 83% | 74% | 78% | 102% | 28%, 25% |
| And large calls alternate with small ones | 5,100 | 80% | 80% | 67% | 91% | 28%, 29% |

The changes of the second row were not measured one by one. Some saves still wait for their whole 10 s, and 44 ended as unknown in the last run. They probably lie in the sockets of a node that has no memory for them.

## Against the target

The target is 85% of the peak's trades at five times the capacity, with no eviction, and databases under twice the live data.

Release 0.5.0 and d32d7999 ran in turn, on three nodes that shared three AMD EPYC cores, with their files in memory. The load was `kestrel --lasting-saves --realms 100 --clients 30 --warm-up 5s --duration 12s`, first with `--in-flight 8192` for the peak, and then at five times that rate. It used at most 11.3 of its 21 cores. Only the new build was profiled meanwhile. All audits passed, and no map changed.

| | 0.5.0 | d32d7999 |
|---|---|---|
| Stolen, of the CPU time that the machine asked for | 47%, 20%, 26% | 27%, 12%, 3% |
| The peak, trades/s | 20,600, 55,400, 52,800 | 62,100, 59,100, 73,400 |
| **Trades, of the peak's** | 40%, 15%, 17% | 86%, 153%, 93% |
| Saves | 152%, 82%, 94% | 73%, 107%, 72% |
| Gets | 202%, 100%, 104% | 73%, 105%, 74% |
| Logins | 271%, 171%, 184% | 109%, 150%, 103% |
| The largest database, over its live data | 1.64, 2.60, 2.56 | 1.95, 1.96, 1.85 |
| Refused by the nodes, a second | 71,000, 146,000, 148,000 | 15,600, 15,900, 14,200 |
| Calls that ended as unknown | 680, 19, 25 | 113, 129, 70 |

All three runs meet the target, but **only the last had a calm host.** The 153% probably says that the host took more during the peak than after it, and the 86% may be off in either direction. The databases came close to their limit within 17 s, and a longer overload was not measured. In every run of both builds some save waited its whole 10 s.

In the last run, executing and applying took 27% of the nodes' CPU both at the peak and beyond it. In the overload, garbage took 3.4%, and the backlog and refusals 4.4%.

### Again, with be14e97a

The same pairs ran with `--warm-up 4s --duration 8s`, on another host. All audits passed, no map changed, and no call ended as unknown. [Performance](figures-of-0.6.0.md#an-overload) has this build's figures, which meet the target in all three runs. Release 0.5.0 did 16%, 16% and 15% of its peaks of 57,100, 64,200 and 79,400 trades/s, and its databases reached 2.17 to 2.41 times their live data.
