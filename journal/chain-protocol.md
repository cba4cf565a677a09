# The chain protocol

These are the choices that the protocol's rules left open. The alternatives were weighed on paper and not built, so the numbers
are those of the chosen design only.

## One rule for members with and without gaps

Every member keeps `last`, the end of the unbroken run of entries after its commit point. When the commit point passes `last`,
`last` jumps. A full member never sees that happen, and a joiner sees it when it skips its gap. So the stream, the marks and the
resends have no case for joiners, and a gap can only lie among committed entries. One filler closes gaps for joiners and assemblers.

## The stream is optimistic

A handshake at each hop (table, "I have up to n", entries) would add a round trip a hop to every failover. Instead the predecessor
sends the table together with the entries that it has in memory, and the successor speaks only if it sees a gap. Each message names
the next entry, so an empty one is the probe that finds any loss.

A message that beats its configuration is dropped. The successor asks for the table when the configuration comes, so nothing is
stashed and no tick is waited for. The price is one window of entries sent twice when both ends hear at the same moment.

In the simulator, with hops and syncs of 1 ms, the first write is answered within 25 ms of the last node's hearing of the epoch,
whichever member died and whichever node heard last. A batch of 100 entries on three members takes 6 messages. One write and one
confirmed read cost the three state machines 1.4 µs together, encoding included, and no allocation (`BenchmarkSteadyRound`).

## Memory

Payloads stay in memory only until they are applied. Anything else is read back from the log.

- A full member with more than 4 MB waiting for its database holds its mark, but never below the opening entry.
- A joiner forgets payloads instead, so it never slows the head.
- A joiner claims to have caught up only once its backlog is small too. Otherwise its promotion after a restart would stop the chain
  until it had replayed hundreds of MB.

## Trimming the epoch table

The table travels with every new epoch, so it must not grow for ever. Trimming it below the head's database is wrong: a member
drops the entries that are not on the table, and another member may have them only in its log. Planted as a fault, that fails
at the seventh seed.

So marks also carry a floor, the lowest position that any member's database has absorbed. A head trims below the floor of the epoch
just before its own, and of no earlier one, since a member promoted in between may not have reached it. It keeps 128 epochs in
any case, so that a node that returns needs no snapshot. After 600 epochs the table has 129 elements. While a stand-in or a database
that never flushes holds the floor down, the table grows.
