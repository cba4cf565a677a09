# A busy client never left a path that lost datagrams

Area: clients. State: fixed.

**Found by** a model tester, with a router that dropped a third of UDP and no TCP. The p99 was 84 ms, and 10 for a client of 0.8.0 beside it.

**Cause.** Ten answers made up for one check that had found a loss, and a busy link has more than that between two checks.

**Fix.** It takes a hundred. A loss lets at most 64 more datagrams pass before the next check, so a path that keeps losing is left however busy it is. Counting each lost datagram would also have left a sound path after one overflow of a socket.

**Test.** `TestABusyPathThatLosesSomeDatagramsIsLeft`.
