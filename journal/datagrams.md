# Small calls in datagrams: the session and the node

## The problem

Among 1,498 clients every call is alone in its packet. Their streams took about 30 of the nodes' 79 busy points in a profile of `scripts/crowd.py`, and [the rest of TCP could not be avoided](lone-calls.md). An earlier trial had shown that sealed datagrams are cheaper. It had no window against replays, no bound on memory, and sent a late call again under its ID.

[The notes beside the code](../internal/base/net/datagram/README.md) describe what was built, and compare it with DTLS 1.3. A **point** here is a hundredth of the nodes' cores in a `perf` profile. Unless a line says otherwise, the runs had five nodes of 2 cores, 834 clients, TLS and loopback, on an EPYC that others used too. Totals drift by a tenth there.

## What it gains

One build, with the UDP port open and closed, one run each at 48,000 trades/s. With the port closed no tail answers either.

| | Streams only | Datagrams |
|---|---|---|
| Reading and writing streams, with peers' | 31.9 points | 10.8 |
| Asking which sockets have bytes | 2.0 | 0.5 |
| Sending datagrams; receiving them | | 10.1; 3.7 |
| A trade, in all | 154 µs | 138 |

Of the 13.8 points for datagrams, about 11 are `sendmmsg` and `recvmmsg`. At full size and 119,000 trades/s those two took 14.1 of 79 busy points. Half of `sendmmsg` is the delivery to the client's socket, which a node pays only on loopback. The cipher takes about half a point, and most of the rest in Go is waiting for a session's memory.

## How a loss shows

| Option | Why it lost or won |
|---|---|
| The client sends a late call again, as the trial did | A slow call looks like a lost one, so delay makes work, and each loss puts a write in doubt. The trial had a p99 of 57 ms at 1% loss |
| Acknowledgements and timers at both ends, as in QUIC | At 12 calls a second on a link, every answer would need a bare acknowledgement. Those are a third more packets |
| One ring of sent answers for the whole node | Its writes are in order, and so cheap. But how long an answer can be repaired would depend on the other clients' load. Not built |
| **Each end keeps what it has sent, and the client checks on the stream** | Chosen. It adds no packet while nothing is late, and the client's lanes need no new state |

At first a check moved the session's answers to the stream until the next datagram, and its calls until the report. So a slow call needed only one check. But most checks come when a node is behind. At full size and 140,000 trades/s, one garbage collection moved a node's whole crowd to TCP for a second: writing clients' streams went from 2 points to 18, and 100,000 calls were slow. Now a check moves nothing, and [a slow call brings ever fewer](bugs/slow-call-delayed-repairs.md). A node also reads its sockets empty before it reports a call as missing. With one node stopped three times for 150 ms at 88,000 trades/s, writing clients' streams took 2.5 points instead of 4.5, and the trades' p99 was 224 ms instead of 461, in one pair. With the final rule for the distance between checks, one run had 3.0 and 196. Model testers broke the first two rules, so the checks are the least settled part.

Records and parcels have separate numbers. With one number, a lost probe would leave a gap that only a check could fill, and an answer could not be sealed a second time.

These runs went through a router in a network namespace: three nodes on all addresses of one host, 20 clients, 5,000 trades, once each with IPv4 and IPv6. No call failed, and every audit passed.

| The router | Datagrams received | Checks | Repaired |
|---|---|---|---|
| Passes all | 5,069 | 0 | 0 |
| NAT with random ports | 5,090 | 26 | 2 |
| Drops UDP, or has an MTU of 1,000 (IPv4 only) | 0 | 0 | 0 |
| Drops UDP to the client | 360 probes | 0 | 0 |
| Drops 1% of UDP | 5,029 | 94 | 94 |
| Drops 20% of UDP, before [the limit on losses was lowered](bugs/lossy-path-stayed-in-use.md) | 1,783 | 585 | 706 |

## Who sends a write's answer

The tail could have used a session of its own with the client. That passes any NAT, but the client would need a name, a link to every tail, and a second place to ask for a lost answer. So the head seals the answer, and goes on owing it.

My first rule stopped that for a session once two such answers had gone missing. But a firewall that lets in only what its client has asked for is the usual one. Behind it, 237 of 5,000 answers waited for a check. Now the head sends a copy too until the client has said three times that the answer came from elsewhere. In the same run none waited.

## Room in the sockets

With the usual `net.core.rmem_max` of 212,992 a socket holds about 400 calls, or 13 ms of a busy node's. So a node opens up to 16 on its port, and one task reads them into one batch. With that limit imitated, receiving took 3.7 points as it did with one socket, and asking which sockets have bytes took 0.75 instead of 0.46.

## Tried, and wrong guesses

| Change | Result |
|---|---|
| The filter against junk on clients' sockets too | It cost the nodes 1.2 points, since each client's filter is in no cache. Only nodes have it |
| Leaving the clock of a process's shared readers to its count of sockets | With a sixth of the sockets it had no clock, and the nodes spent 4.8 points waking it. A clock that goes by arrivals left 1.8 |
| A socket that only sends, so that no epoll hears of its room | `sock_wfree` fell from 0.45 points to under 0.1 in two pairs, and the whole of `sendmmsg` showed no gain. It needs a program that steers the port's datagrams. Not kept |
| Fetching only the used two thirds of a key, and the place of the next answer and the next queued call | No gain in one pair. Not kept |
| Fetching the backlog of a client's stream ahead | At first it moved the 0.33 points and saved none: the compiler's check for nil read the memory that was to be fetched |
| One socket for all clients of a process | Not built. It could save the nodes up to 3 points in the benchmark, and nothing where clients are on other machines |

- I took checks for too rare to matter. A stall of 75 ms had the whole crowd check at once, and the streams' work made the stall longer.
- A node's own copy of a relayed answer could take in further answers before it left. A client that had the tail's copy then dropped those as a double. I found that by reading, within ten minutes. `TestNoFrameJoinsAnAnswerThatAnotherNodeHasSent` shows it.
- A call whose datagram was lost, and whose caller had given up, would have been repaired at the link's next check, minutes later. Such a stream now ends instead.

[Racing one parcel in 256](bugs/slow-path-stayed-in-use.md) had no cost that showed: 108 and 93 µs a trade with it, and 100 and 102 without, in turn at 80,000/s.

## What is still slower than TCP

A model tester measured these beside a client of 0.8.0.

| | Datagrams | 0.8.0 |
|---|---|---|
| The first loss on a sound path with few calls | 100 ms | 25 to 45 |
| Finding that a stream is dead while UDP works | 2.7 s | 2.1 |
| The p99 behind an overfull queue for UDP alone, which the client keeps trying again | 37 to 57 ms | 3 to 5 |

No real network card was tried. On one, a full send buffer and the cost of `sendmmsg` may look different.
