# The Python client

## The problem

A model tester wrote a Python wallet from the API reference. With one call for each trade and plain retries, it made 3,400 trades/s and got 12 balances wrong when a node was killed. With a stream it made 9,600 and was right, but it had no updates, TLS or discovery. The rules that make a retry safe are too many to leave to each studio.

The client follows [the TypeScript one](typescript-client.md) in those rules. This entry is about where Python differs. Only the chosen options were built, so the others have no numbers.

## One logic for two clients

| Option | Verdict |
|---|---|
| Two clients, on grpcio's blocking and asyncio interfaces | Every rule of doubt would be written twice |
| Logic in generators without I/O, and two drivers | One logic, but two sets of timers, streams and races between connections |
| asyncio, and a blocking layer that hands calls to one thread's loop | Chosen. The layer has no rule of its own, and the calls of all threads share messages |

An update's function runs in the caller's thread. In a pool it would lose the thread's state, such as a web framework's, and nested updates could use the pool up.

## The feed asks for pages

Once a feed has caught up, an empty batch promises that nothing was new when the caller asked. A stream's responses can be older than that. The TypeScript client marks a place in the stream with an HTTP/2 ping, which grpcio does not offer. So this client calls `Changes` for each batch, which keeps the promise by itself. It costs the node more than `Follow`; how much was not measured.

The first version gave each page 5 s. That was wrong: a node may work for 12 s on a page with nothing wanted in it, so a filtered feed that was far behind would never have moved. A page now has 15 s, and gRPC's keepalive finds a dead node meanwhile. With its node paused, a feed went on after 5.0 s, and a commit after 4.3 s.

## What grpcio lacks

- **Plain requests.** A node names its cluster and its peers only in HTTP, so the client asks in HTTP/1.0 on a second connection.
- **The peer's certificate.** The role `node` can be checked only on that second connection. The manual says so.
- **A ping on demand.** A stream counts as dead when an answer is 2 s overdue, which is 4 s after the call. The TypeScript client needs 2 s.

`patience` is an option for the sake of slow networks and machines. The table of calls has the replies to first attempts, so its relay waits 100 s before a second.

## Speed

`clients/python/bench/trade.py` ran on Python 3.11 and one core, with three nodes on two other cores. Each trade has three operations, on uneven keys. The machine had 32 cores and was crowded with other work. Every audit was right.

| Callers | Trades/s | CPU for each | The machine's load |
|---|---|---|---|
| 1,024 | 11,564 | 86 µs | 63 |
| 1,024 | 12,172 | 82 µs | 59 |
| 1,024 | 10,026 | 100 µs | 54 |
| 256 | 12,376 | 81 µs | 51 |
| 1,024 | 10,000 | 100 µs | 248 |

The target was 10,000. The client's one core is the limit, and its profile is flat: no function of the client has more than 4% of the time. The blocking client made 6,100 and 7,800 commits/s of one add, from 32 threads.

## Tests

Eight faults were put into the client, one at a time, and a test failed for each. They dropped the doubt after a broken stream or a cancellation, took a second offer or one in doubt, drew a new beginning for each commit, skipped an update's resolve, lost a page's guard, and reported a write in doubt as failed. The audit under kills found the last.

That test first waited for whole chains between its two kills, on five nodes. They were not whole again within three minutes. It now keeps four copies on four nodes, so two can die with nothing to copy.
