# One ledger for memory, and credit for clients

**Superseded in part.** The credit for clients [was removed](bugs/credit.md).

## The problem

Each overload had got a rule of its own ([memory.md](memory.md)), and the rules did not add up. I first wrote the loads down as tests, in `internal/check/budget`, and added four that I suspected. All figures are single runs without cgo, with the files in memory. The memory runs shared 15 cores with a load of 60 to 130, so their times mean little.

| Highest resident size, MiB | Budget | 2d6619e | After |
|---|---|---|---|
| Sixteen clients with four scans each | 256 | 835, and 89 of 640 failed | 227, none failed |
| JSON scans of 500,000 tiny keys | 256 | 354, replies of 23 MB | 218 |
| 4 MiB values from the Go client | 256 | 241 | 239 |
| The same in JSON, with values of zeros | 256 | 582, replies of 50 MB | 243 |
| Deleting half of 1.4 million values | 128 | 119, and it did not come to rest in a minute | 111, at rest |
| Deleting 3 million partitions | 128 | 156 | 110 |
| 400 kB from each of 100 replicas | 128 | 143, never at rest | 113, at rest |
| 24 clients that never read | 256 | 6,259; another's get and put took up to 21 s | 167; 0.25 s |
| 1,000 clients with one save each | 256 | 1,144 | 282, and 127 timed out. With 512: 449, and none |
| All of the greatest requests at once | 256; 512; 1,024 | Not run | 262 (short); 525; 1,028, and 995 with a wider margin |

Three of these had nothing to do with queues. The collector kept the names of all live values of each pack that it had checked. A deleted partition took two maps, about three times its estimate, and on the heap, beside the tables' own memory. And each replica kept the buffer of its largest answer.

## The rules

| Question | Chosen | Not chosen |
|---|---|---|
| How do small and large work share? | A holder may have what it leaves free | A fixed part for each: an idle node would refuse a burst. One line for all: a login would wait behind 64 scans |
| How does work larger than the account get done? | One overdraft for each account, to the oldest waiter | A limit that admits anything while there is some room: it was the old rule, once for each queue |
| What does a scan do that runs out halfway? | It gives all up, waits for four times as much, and starts again | Waiting with its pages: 64 half-done scans would fill the account and pin their generations |
| How are a replica's bytes given back? | Each step sets its leases from what the replica has, in units of 32 KiB | A lease on each call: an atomic for each, and every path must release it |
| What about chunks that small messages pin? | Anything small is copied, next to its neighbours | Counting chunks: a stalled chain would be charged for the other chains' traffic |
| What does a follower do with no room? | It takes the entry, for which the head reserved four times its size | Not reading the link: marks and signs of life travel behind the entries |

The last is an average, not a bound. A follower of many chains whose heads are on many nodes can get more at once than any head admitted. I tested only up to six nodes.

## Credit

Three nodes of one core and 15 shards carry about 380,000 small trades a second from one client, and 300,000 from thirty. An open loop offered 500,000 or 600,000.

| p99 of the accepted trades, ms | One client | Thirty |
|---|---|---|
| 2d6619e | 930 | 5,066 |
| The released client on the new nodes | 1,566 | |
| Credit from the busiest client's last tick, with a target of 50 ms (6 s) | 376 | 404 |
| A target of 30 ms, and 100 ms in the lane (8 s) | 254; 77 to 162 after the first second | 407 |
| A limit tied to what clients use (20 s) | 336 | 321; 114 to 164 until the base was misjudged |
| The same with a sinking base, and half a second before a lane refuses (30 s) | 469, with a p50 of 34 | 421, with a p50 of 39 |

**The target of 250 ms is missed over 30 s.** The half second at the start is over 1% of such a run. I did not take the last row second by second.

The hard part is to tell a queue from a chain that has become slower, since both only show a longer wait. A limit that follows the wait alone starves the slow chain: in a model, a step from 2 to 40 ms cut its rate for seconds. So a limit begins only while the wait grows, and the *base* rises if halving the limit did not help. That judgement is sometimes wrong under a real overload, so the base also sinks while the wait stays near its target.

The client's queue has the same problem with bursts. With a limit of 100 ms from the start, the benchmark's closed loop of 65,536 calls lost one in 600. The lane now waits half a second before it calls a queue an overload, at the price of that half second's p99.

## Speed

The commit before the replicas' part (f365829) and the ledger with credit, on quiet cores:

| | Before | After |
|---|---|---|
| Kestrel's shape at 140,000 for 20 s, 100 realms, once: µs a trade; p99 ms | 49.1; 9.0 | 49.2; 9.3 |
| Small players' peak: thousand trades/s | 788, 779 | 788, 783, and 794 once bursts passed |

## What went wrong

- A connection whose reads waited for memory was silent, so the client replaced it after 2 s, and its scans went to the end of the line. Four of 640 never finished. The node now sends empty frames.
- The reads of a client that never read were still run, and only then refused. Others' scans waited for a minute.
- With an overdraft as the only room for a large body, the second of two was refused. Bodies now wait where that holds up no other call.
- The gateway's watchdog also ran while the body waited for the ledger, and cut the callers that it was meant to help.
- An empty slice at the end of a frame kept the frame in memory, 8 MiB for each link.

## What is left

- Connections are not in the ledger. Each takes about 40 KB, and clients that wait poll for the map, which took most of the CPU in the row of 1,000 clients.
- With all of the greatest requests at once on 512 MiB, only 150 MB were live. The rest was garbage that came faster than a starved collector could free it. Lowering the heap's limit by its recent overshoot gained nothing (1,053 of 1,024). A margin of an eighth at every size, where large nodes had a sixteenth, passed in one run. 512 MiB was not run again.
- A build with cgo passed 256 MiB in three of five short floods of 4 MiB values, by up to 20 MiB. Four of those had the overshoot rule. Without cgo, eight runs stayed under 245.
- A flush's buffer of one value, and the filters and indexes, keep their own limits.
- Two writes a second on ten replicas with 1 GB still cause 265 reads a second, since each flush, every 40 s, has both samplers look for dead data.
- The node did not shrink. These commits added about 1,150 lines and five constants to it, and took 16 lines and five constants from the client.
