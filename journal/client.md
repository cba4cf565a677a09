# The client and the gateway

Every number here is from a 32-core machine that ran other work at the same time (load 35 to 80, except for the fake-node benchmarks), in runs of a few seconds. They show directions, not records.

## Knowing what may have arrived

A call may be reported as retryable only if no attempt can ever commit. If callers pushed calls into a connection's buffer, every call behind a dead node would be in doubt. So calls wait in a *lane* (one shard, one class of traffic), and the connection's writer pulls them. A call is in doubt only once an open connection has taken it and it was then abandoned, or answered *unknown*. Lanes also give each shard its own bound, and make a failover one step: move what was sent back to the front of the queue.

Three consequences were not obvious at first:

- **A conflict does not settle an earlier attempt.** It is not recorded under the ID, and the lost attempt may still run when its guard holds again. `Commit` reports unknown. `Update` reruns, and resolves its ID before it reports any failure.
- **A repeated `UpdateWithID` can see its own earlier commit** and fail for lack of gold. So an error from the function always resolves a caller's ID.
- **A Resolve that gets no answer is unknown,** because "nothing happened" would be read as a statement about the write.

Five planted faults, each removing one place that records or respects doubt, were each caught by `retry_test.go` or `update_test.go`.

## Batching on a busy lane

The writer sends whatever gathered during its last write. On top of that, a lane with n calls in flight waits for n/16 more, or for any answer, before it wakes the writer. Client CPU in µs a call, two runs each, against a real cluster on 8 cores (`gatherFraction` set to 2^20 turns it off):

| Load | Off | 1/16 |
|---|---|---|
| 200,000 trades/s, open loop | 7.1, 7.5 | 6.6, 7.2 |
| Peak trades (about 650,000/s either way) | 3.7, 4.1 | 3.4, 3.7 |
| Peak gets (1.6 to 1.9 million/s) | 2.1, 2.4 | 2.1, 1.6 |
| 2,048 blocking callers | 11.8, 11.4 | 8.5, 7.6 |

I expected most from the open loop and got little, probably because its pacer sends in bursts already. It stays for the blocking callers. 1/4 was no better in the open loop (7.3, 6.9). It [saves the servers a little](commit-path.md#comparing-settings-on-a-host-that-drifts), though, so the share is now 1/8.

Against fake nodes in the same process, on 4 cores in all (`go test -bench . -cpu 4 .`): 1.6 to 1.9 million asynchronous trades/s and 3.5 million gets/s with no allocation, and 800,000 trades/s from 4,096 blocking callers. Checking each request locally with the server's own parser takes 7% of that profile. It stays: a bad request gets a clear error even when the cluster is down, and never becomes "unknown" after a lost attempt.

## Many clients with little to batch

A client that makes a call every few milliseconds paid three times for each: a tick of its 5 ms clock, a wake-up of the link's goroutine, and a packet. The floor is the packet: one write, one read that finds the answer and one that finds nothing.

The changes were switched on one at a time, with the load on 4 cores and three nodes of 4. Each figure is one run of 2 s, on a host whose other cores were busy, so differences under 10% are noise.

| Change | 1,000 blocking clients: trades/s, p99 ms | 30 clients, 10,000 of Kestrel's trades/s: cores of load | The same at 60,000: cores, p99 ms |
|---|---|---|---|
| None | 43,000, 203 | 1.92 | 3.71, 10.6 |
| Ticks only when a lane needs one | 56,000, 163 | 1.75 | |
| And the caller writes on an idle link | 106,000, 20 | 1.55 | 3.72, 9.9 |
| And polls back off | 117,000, 13 | | |
| And a busy link pauses for a quarter of its round trip | | 1.75 | 3.29, 7.2 |

- **Ticks.** Each lane says when it next needs one: after 50 ms while all is well, and at once for a back-off, a near deadline or a long queue. A blocking caller watches its own context. An asynchronous call with a context that can end still needs a tick every 5 ms.
- **The caller writes** when a write is due, if the socket takes it at once. TLS cannot be written without waiting, so it gains nothing here. Writing also on a busy link whose pause is over took one client at 120,000 trades/s from 2.6 and 2.7 cores to 2.5 and 2.4.
- **Polls made an overload last.** A client whose calls take 50 ms asks for the map every 20 ms, so 1,000 slow clients would add 50,000 HTTP requests a second. The first column's 43,000 probably includes that: with 8 cores for the load the same client did 101,000, and the new one 141,000. Polls are now eight times as far apart as the quicker of the last two took. Healthy nodes answer within a millisecond, so a failover is found as soon as before.
- **The pause** ends at eight calls, so it costs a dense client next to nothing. Half a round trip did no better (3.57 cores, 8.5 ms). Go's timers can be 1 ms late in an idle process, so a call behind a slow one may wait that long.
- **Large requests have a pool of their own.** A save of 52 KB went from 130 to 146 µs to 86 to 90, fake nodes included (`go test -bench Save .`).

All together, in turn with the build before:

| Load | Before | After |
|---|---|---|
| One trade at a time: p50 ms; cores of load | 0.56; 0.30 | 0.55; 0.21 |
| Four callers on one client: the same | 0.69; 0.56 | 0.69; 0.42 |
| One client's peak, trades/s | 915,000 | 946,000 |
| 30 clients at 10,000: cores of load | 1.80 | 1.74 |
| 30 clients at 60,000: cores; p99 ms | 3.67, 3.73; 10.2, 14.1 | 3.57, 3.50; 8.2, 9.3 |
| One client at 120,000: cores | 2.82 | 2.69 |

Once the nodes ran in clocked rounds, and with 12 cores for the load that other work shared, in single runs of 4 to 5 s:

| Load | Before | After | Target |
|---|---|---|---|
| 1,000 blocking clients: trades/s; p99 ms | 164,000; 15 | 183,000; 9.3 | 200,000: missed |
| 30 clients at 150,000 of Kestrel's trades/s, on 30 realms: p99 ms; server µs a trade; cores of load | 13; 57; 7.8 | 10; 52; 7.7 | 200,000: not tried |

So the large gain of the blocking clients holds only while they are short of CPU. Here neither side was: the nodes used 6.8 of their 12 cores, and 1,000 callers whose median wait is 5.3 ms cannot make 200,000 calls a second.

**Thirty clients gained only about 5%,** where I had expected a third. Each spreads 6,000 calls a second over six busy connections, so a pause of under 1 ms gathers little, and about half of the profile is still sockets. Sending gets and small writes over one connection would help, but a large reply would then hold up trades. That was not built.

**An idle client costs nothing,** and did not poll before either. In 15 s, 200 idle clients in one process used 0.26 ms of CPU.

**The load generator** offers 200,000 of Kestrel's trades/s from one client on 3.5 cores, so 300,000 needs five or six. Its profile is flat: system calls 15%, copies 8%, allocation and collection 3%, and no other function above 5%. Most of those are the first touch of a call, a slot or a player on another core.

Moving the lanes, links and routing to `internal/dispatch` changed no benchmark by more than its noise. Against fake nodes an asynchronous trade took 4.3 and 4.9 µs before, and 4.2 and 4.6 after.

## Overload

Five nodes shared one core, which a closed loop took to 135,000 reference trades/s. An open loop then offered a simpler trade as fast as it could, about 0.4 to 1.5 million a second.

- **A fixed window of 2 MiB a shard collapsed with a 300 ms timeout** (commit 09bfb3a). A full window was about one timeout's work, so calls expired at the node: 59 to 83,000 applied in each 1.3 s, and 200,000 to 350,000 unknown. The window now holds about an eighth of a second of the shard's recent rate, and a call that has spent half its time in a standing queue is shed. That gave 130,000 to 250,000 applied in each 1.2 to 1.3 s, and 15,000 to 106,000 unknown.
- **Sweeping every call for deadlines took 26% of the client's CPU,** under the lanes' locks. I had spaced each lane's sweeps by its own length, forgetting that lanes add up. Each tick now looks only at the front of a queue, and thorough sweeps are spaced by the total. That takes 2.4%.
- **The queue's bound follows the rate.** A fixed size is either too small to ride out a failover at 60,000 trades/s a shard, or takes many seconds to drain on a slow node. With a bound of one second's work and a 10 s timeout, about 220,000 trades/s were applied, and a probe took 3 ms again 2 s after the overload ended.

## JSON

Standard protobuf JSON writes `bytes` as base64, which nobody can read. A codec that took plain strings for them would silently store the base64 text that standard Connect clients send. So each key and value is a pair of fields, text and `_bytes`, and the JSON stays standard. An operation is flat (`{"key": "gold", "add": -5, "floor": 0}`), so the key's pair exists once. Unknown fields are refused, because a misspelt `floor` would make gold.

Either door carried about 22,000 trades/s from 256 callers, at about 250 µs of server CPU each. In a profile of JSON the handler was 16% of a node's time and decoding 6%; most of the rest was system calls and scheduling for unbatched requests, so I did not tune the codec. [Batches and streams](batches.md) are the answer to that.
