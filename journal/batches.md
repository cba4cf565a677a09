# Batches and streams for other languages

## The problem

A trade over gRPC took 232 µs of server CPU, where the Go client's took 19, and the peak was 28,000 to 37,000 trades/s. The time went to HTTP: a goroutine, several hand-offs and system calls for each request, and then a frame of one call to the head. The target was 300,000.

The roofline: twelve cores at 300,000 trades/s have 40 µs for each, and the Go client's path takes 19. Forwarding adds the client's own work, about 3 µs, and decoding should add less than 1. The stream takes 27, so about 4 µs are left in HTTP/2 and in smaller batches at the heads.

## The design

- **Both a batch and a stream.** A batch is one request, so it suits JSON and any proxy, but its slowest call holds up every answer. A stream does not. They share one `exchange`, and the batch adds 20 lines.
- **A success has a field of its own.** An answer with an `outcome` inside a 200 is the mistake that [the single calls no longer allow](ordinary-mistakes.md). Code that reads `applied` without looking finds nothing after a failure.
- **Calls are numbered, not tagged.** A tag cannot be read from a call that does not decode, and can be repeated or forgotten.
- **Each call is decoded alone.** With one decode of the whole message, a key that is not UTF-8 or a `null` would fail 999 other calls.
- **A stream's share is an eighth of the free room.** With a fixed window, eight callers that read nothing would fill the room. A full stream stops reading, where a single call is refused: the unread bytes block only that caller's connection. The share is larger than a shard's least queue in the client, so that on a large node one stalled shard meets its own bound before it can block the stream. That is reasoned, not measured.
- **Time limits are timers that set a deadline only when they fire.** In Go's HTTP/2 server each deadline is a message to the connection's goroutine.

## Measurements

Three nodes of 4 cores with 15 shards, files in memory, `trade --realms 100`, the driver on 4 more cores. The host's other cores were busy. Single runs of 3 to 5 s unless noted, before the nodes ran in clocked rounds.

| Way | Trades/s | p99 ms | Server CPU µs a trade |
|---|---|---|---|
| The Go client, offered 300,000 | 300,000 | 3.4 | 19 |
| One gRPC call each, 256 callers | 28,000 | 20 | 232 |
| Stream, one call a message, 1,000 in flight | 105,000 | 26 | 70 |
| Batch of 10, 1,000 in flight | 159,000 | 13 | 48 |
| JSON batch, 2,000 in flight | 151,000 | 26 | 54 |
| Batch, offered 300,000 | 300,000 | 24 | 28 |
| Stream, offered 300,000 | 300,000 | 17 | 26 |
| Stream, 4,000 in flight | 470,000 | 18 | 19 |
| Stream, offered 300,000 for 30 s, from a driver that reuses its messages | 300,000 | 8.5, and 9.0 in the worst 10 s | 27 |

With clocked rounds the stream at 300,000 took 22.5 µs a trade, at a p99 of 8.6 ms over 10 s. The batch took 27 µs, at 32 ms, so only the stream meets the limit of 10 ms.

**The worst gap was decoding.** In the first version protobuf's library took 18% of a node's CPU at 100,000 trades/s, and two thirds of the one goroutine that reads a stream. Each `oneof` costs reflection and an allocation. `usualCommit` decodes short commits of the common operations into the same generated types, which it reuses, so the checks and the conversion exist once. It leaves everything else to the library, and a test compares the two on damaged input. `go test -bench Decode ./internal/gateway` gives 235 ns and no allocation, against 6,459 ns and 30, on busy cores. It is now 2.4% of a node. All rows above have it. Generating a decoder with vtprotobuf was the alternative, and was not built: it would add methods to the public `api` package, and still allocate.

**The driver's own garbage was in the p99.** It went from 17 ms to 9.7 when the driver reused its messages. The first of those runs also had a profiler on one node.

What is left: a message of one call costs about 50 µs in HTTP/2, and JSON about 30 µs a trade, presumably in protobuf's JSON decoder. Neither was tuned.

## Wrong guesses

- Two tests of a caller that hangs up never ended. Go's HTTP/2 client does not watch its context while it sends a request's body, so the caller had not hung up at all. The driver had the same fault.
- With four doors in the contract tests sending the greatest requests at once, one node rightly refused one for lack of room. The two new doors use another node.
