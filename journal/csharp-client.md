# The C# client

## The problem

A model tester could not adopt Catena for C# servers. Its 47 lines over JSON batches traded rightly, but had no updates, TLS or discovery, and a plainer client in Python got 12 balances wrong when a node was killed.

The client follows [the Python one](python-client.md) in the rules that make a write apply once. This entry is about where C# differs. Only the chosen options were built.

## The transport

The client may use only the framework, which has HTTP/2 and JSON but neither gRPC nor protobuf.

| Option | Verdict |
|---|---|
| JSON batches | The least code. But a batch waits for its slowest call, so one shard's failover would hold up all others |
| A stream of JSON | No such wait. With the Go driver, a trade in a JSON batch cost 71 to 76 µs of CPU, and one in a protobuf stream 50 to 52 |
| A stream of protobuf, in the Connect protocol | Chosen. The codec is 130 lines, and the framing is a header of five bytes |

The fields' numbers are in the client's code. The table of calls uses each field of a commit and a read.

`HttpClient` repeats a request that a server has turned away, and the client must know of every attempt. So the stream's body gives itself away only once.

Unlike grpcio, the framework shows each connection's certificate, so every connection checks the role `node`.

## Cancellation

A C# caller reads `OperationCanceledException` as "it did not happen". So a cancellation is treated as a deadline that has come early, and goes through the same rules. It comes out as that exception only if the call had no effect, and otherwise as `UnknownException`, with the ID. One atomic exchange decides whether an attempt was withdrawn or sent.

## Speed

`clients/csharp/bench` ran with 1,024 callers on one core, and three nodes and three members together on another. Other work crowded the machine, to a load of 120 on 32 cores. Each trade has three operations, on uneven keys.

Three runs of 10 s made 9,817, 11,283 and 13,524 trades/s, at 78, 69 and 50 µs of the client's CPU each, which includes compiling. Every audit was right. The target was 10,000, so one run missed it. No run was made on an idle machine, and nothing was tuned.

With its node paused, a commit went on after 4.1 s, and a feed after 5.5 s.

## Tests

The tests with fake nodes run in memory, behind the client's HTTP handler. Those with real nodes take them from the Go tests' harness.

Nine faults were put into the client, one at a time. They dropped the doubt after a lost or an unknown answer, took a second offer or one in doubt, drew a new beginning for each commit, skipped an update's resolve, accepted another cluster, reported a write in doubt as failed, and lost a page's guard. The last passed at first: the test's updates also shared a counter, which put them in order by itself. The test now commits its rivals from inside the run, and fails for it.

The refusal of a server without the role `node` was checked once, against `openssl s_server`. Nothing ran on Windows or macOS.
