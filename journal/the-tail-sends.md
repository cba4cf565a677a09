# The tail sends what waits for an entry

Answers to writes, and letters between shards, left from the head once the commit point had come back there. The tail knows one hop earlier, and a hop is most of a round. A local trade took three hops, and a trade between realms eight, as did a hold.

## The mechanism

A copy of what waits for an entry travels down the chain just ahead of it, as a *parcel* (`replica/parcels.go`). It is not logged. The tail opens it once it has itself committed that entry, in the epoch that proposed it. It then sends the head a receipt, just ahead of the commit point. The head sends whatever it has no receipt for, at the time at which it always did.

So no member has to keep a parcel, and changes of epoch, joiners and recoveries need no rule but one: a tail forgets its parcels with the epoch. A lost receipt makes doubles, which clients and heads drop. If the tail dies just after its receipt, a letter is repeated, and a client asks the head for its late answer. The head's accounts, slow calls and times are kept as before, at its own commit point. A parcel has at most 32 KiB, and a tail keeps one replica's share of memory of them.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Its way | Through the chain, in the entry's packets | Straight to the tail. That spares the middle a copy, but can cost a packet, and can come after the commit |
| Its form | A frame of its own | A field of the chain's message. The chain would have to keep it for resends that nobody needs |
| Who seals an answer | The head, which still owes it and repairs its loss | The tail, on its own session with a client that has named itself. That passes any NAT. But the client's windows, and the repair, would span two links. [This bug](bugs/tail-sends-to-a-stranger.md) came of the choice |
| Answers on streams | From the head | From the tail. No call would carry their acknowledgements, and a dead tail would leave calls in doubt |
| A client that is owed many answers | From the head, where those of a round share a datagram | From the tail, with a datagram for each |

The price is one more link in a crossing trade's way. One from a tail to another head that is slow, but not silent, slows those trades as one between two heads does. A model tester saw 470 to 670 ms with a link that was 300 ms slow or lost a fifth.

## What goes by the head's commit point

An answer can now arrive before the head knows of the commit. It could already arrive before the head had applied the entry, so little had to change.

| Reader | Why it sees the write |
|---|---|
| A read, at any member | Its round of confirmations includes the tail, whose answer has the commit point |
| A feed from now, and an archive's proof | The same round |
| A read that is queued at the head, a freeze, a checksum, a step of a move | It is an entry behind the write's |
| A backup's cut, and so an export | The pause waits until the head has applied its last entry, and the cut is a further one |
| A read in a guest, after its home has answered | The hold had committed before its vote left |

The simulator fails a run in which a parcel's letter or answer leaves before its entry has committed. With parcels opened one entry early, seed 5 failed for a letter and seed 1 for an answer. With parcels that outlived their epoch, seed 5 failed. It does not run the datagrams themselves, so tests on real processes stand for their repair.

## Each half by itself

Five nodes of 2 cores served 834 clients in Kestrel's shape, with a tenth of the trades crossing. The settings took turns of 2 s in one cluster. The host was crowded, so a get of the same turn is the measure for the p99. These are medians of five or six turns at 48,000 trades/s, in ms.

| The tail sends | Get, p50 | Trade, p50 | Crossing, p50 | A trade's p99 less a get's | Trades that wait over 3 ms for a hold | CPU, µs |
|---|---|---|---|---|---|---|
| Nothing | 2.88 | 3.44 | 6.91 | 0.3 | 0.59% | 139 to 153 |
| Letters | 2.96 | 3.49 | 7.01 | 0.4 | 0.42% | 134 to 153 |
| **Letters and answers** | 2.91 | **2.58** | **5.98** | **−0.6** | 0.32% | 127 to 159 |

Answers take 0.9 ms off every trade. Letters only shorten the holds here, for the reason below. The turns cannot show a change in CPU. In a profile of nine nodes at 119,000 trades/s, parcels took about 2% of the loops' time. **So this saves no CPU by itself.** [Longer rounds](pace-of-a-crowd.md), which were to pay for it, were not kept. It stays for the time that it saves: trades used to reach their limit before gets, and now reach it after them.

These compare the first and the last setting on other loads, in turns of 1 or 2 s. The first had the five nodes, and the others three. Most ran beside a job that crowded the machine.

| Load | Before | After |
|---|---|---|
| 36 clients at 70,000 trades/s: a trade's p50 | 3.8 to 4.2 ms, at 106 to 112 µs | 3.1 to 3.9 ms, at 106 to 115 µs |
| One caller who waits, trades/s | 2,331, 2,094, 2,241 | 3,069, 2,383, 2,450 |
| The same, all crossing | 1,061, 1,023, 1,040 | 1,113, 1,213, 961 |
| 32 such callers, each with a client | 40,000, 42,500, 38,900 | 46,300, 45,800, 45,200 |
| 64 on one client and a hot key, 7 turns | 91,000 to 111,000 | 84,000 to 116,000 |
| A hot key's peak | 198,000, 173,000, 209,000 | 187,000, 206,000, 203,000 |
| The peak of 32 clients | 377,000, 446,000, 469,000 | 413,000, 419,000, 467,000 |
| The peak with all crossing | 72,000, 65,000, 65,000 | 77,000, 69,000, 65,000 |

## A node is killed

One of the five nodes was killed under the crowd. No call failed, but the aim that none waits over 300 ms is missed, with or without parcels.

| Build | Trades/s | Longest wait, ms |
|---|---|---|
| Before datagrams | 36,000 | 760 |
| With datagrams, and no parcels | 54,000 | 677 |
| With parcels | 44,000 to 54,000 | 589, 640 and 912, and at least 806 in a fourth run |

In one run the kernel closed the node's sockets after 146 ms, and the new chains answered after 175 to 190. So the rest is on the clients' side, where 139 shared each core. I did not find its cause.

## A vote on a credit stays with the head

Nearly every guest in Kestrel's shape credits a seller. A local trade [may pass such a hold](cheaper-holds.md#passing-a-credit) until its vote has left, and a vote in a parcel cannot be taken back. Both ways were built, with answers from the head, and ran four turns each at 42,000 trades/s.

| The tail sends | Hops for which a hold blocks | Trades that wait | Over 3 ms | Crossing, p50 over a get's |
|---|---|---|---|---|
| Nothing | 5 | 2.26% | 0.75% | 2.30 |
| **Letters, but no vote on a credit** | 4 | 1.76% | **0.40%** | 2.30 |
| All votes too | 6 | 1.80% | 0.63% | **2.05** |

The last takes 0.75 ms off a crossing trade. But local trades reach their limit of 10 ms before crossing ones reach their 25, so the second was chosen. To try the last, let `Outbox.Entrust` take such votes and mark them as `left`. A head could choose for each counter, by how busy it is. That was not built.

## Wrong guesses

- I expected the votes to gain most, with two hops. I had forgotten that they can be taken back.
- I took the order of letters for a matter of no weight, since they may be late anyway. That held for safety, but [an auction house stood still for seconds](bugs/commits-out-of-order.md).
- Three turns showed 64 callers on a hot key as 12 to 20% slower. That was the crowded machine: seven more turns showed no difference.

## What is left in a step

In that profile of nine nodes, steps took 44% of the loops' time, and the store and the log 26 of those points. The rest is flat. Queueing messages for peers took 2.5 points, the entries' checksums 0.8, and taking calls from their queues 1.0. No function of `replica`, `chain` or `cross` had more than 0.3 by itself. So only fewer steps and entries, which is longer rounds, would save much there.
