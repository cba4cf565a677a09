# Checked bytes: on the wire, along the chain, and in a log that cannot be read

## The problem

A model tester put a relay between a head and the next member, and flipped one bit. `gold=1000` was acknowledged and read back as `gold=9000`, in 6 of 6 runs. Each member made its log's checksum from what had arrived, so two of three copies were wrong and `verify` rebuilt the right one from them.

The same tester filled a thin pool under three ext4 volumes. Each node stopped at a failed sync of a draft. After that, ext4 answered reads of that range with `EIO`, and the shard stayed closed for good in 7 of 7 runs, although nothing synced was lost.

## The wire

| Option | Verdict |
|---|---|
| A checksum in each frame | It misses Raft, copies, the map and all HTTP headers, which use no frames. Not built |
| A header in the HTTP upgrade, and records after it | It covers streams only, and the header itself is unchecked. One flipped bit in its name would turn the checks off in silence. Not built |
| Records from the first byte, and a second dial if an old server answers 400 | It saves a round trip, but the first request would have to be kept and sent again. Not built |
| Records in the place of TLS, under HTTP, after an `OPTIONS *` request | Chosen |

The place of TLS already had all that a stream needs to be read and written without waiting, so the records reuse it and TLS pays nothing. Go's HTTP server answers `OPTIONS *` without calling a handler, so release 0.7.0 declines and keeps the connection. The price is one round trip for each new connection. A connection that has part of a record holds a buffer of 16 KiB, which the port's memory does not count.

Writing and reading one record, in memory, took 0.18 µs for 200 bytes, 0.85 µs for 4 KiB and 23 µs for 128 KiB, with no allocation. That is one copy and one CRC-32C on each side. The effect on a cluster's throughput has not been measured.

The test flips each byte of a connection in turn, and it found a mistake. The server reported a damaged offer as the end of the connection, but `net/http` reads again after that, and waited for a second offer. The server now closes the socket.

With relays that flipped a bit in one of 100 reads, three runs of `bench mix` took 384 flips. The nodes counted 319 damaged connections, the client was not asked for its count, and the audits and `verify` passed.

gRPC and JSON have no checksum. `Content-Digest` is a standard, but stock clients neither send nor check it. Gzip has a CRC-32 and most clients have it. Requests in gzip were checked already, and such a caller now gets its small replies in gzip's stored blocks too.

## The entry

The head's CRC-32C is a field of the entry. Putting it into the payload would have needed no new message, but the store writes the payload and many readers parse it. The log's record starts from the same sum, so a member's check takes the place of the pass that its log made before. An entry with drafted values needs one more pass, since their blocks have sums of their own, and its record keeps the head's sum.

One entry through a chain of three, in CPU time, three runs each on a crowded machine (`BenchmarkSums`; before the change, with the log's pass added to the test's host):

| Payload | Before | After |
|---|---|---|
| 400 bytes | 3.04, 3.12, 3.13 µs | 3.54, 3.76, 3.70 µs |
| 16 KiB | 6.81, 7.33, 5.90 µs | 6.70, 7.07, 5.72 µs |
| 100 kB | 23.1, 24.1, 23.7 µs | 23.7, 23.5, 24.5 µs |

Neither allocates. The smallest case costs 0.2 µs more for each member and entry. A profile shows no single cause, and the larger entries do not show it. The benchmark has no drafts.

Refusing an entry is not enough. If the damage is in the sender's memory, every resend is refused and the chain stands still. So a member that is asked for an entry again checks its own copy, and stops its node if that has changed. Reading the entry back from the log would keep the node up, but a head's uncommitted state points into the same bytes.

In the simulator half of the summed messages that chance would lose arrive with a flipped bit instead.

## The log

An unreadable value that nothing proves synced was kept, and lost when it was read. Three options:

- Keep it, and store no verdict. The next start's checkpoint lists the entry, so it would be a loss after a remount too.
- Refuse to start until the value can be read. A truly bad sector would keep the node down for good.
- Judge it as a value with wrong bytes is judged: a torn end, unless a mark or a later entry confirms it. Chosen. It widens an existing exception, damage to the last moment before a stop, from wrong bytes to read errors.

A spare segment that no record names yet is now judged the same way.

A failed read gave up the whole run that it had asked for. It now reads the run again in smaller parts, and loses only entries that fail alone. That needed two more changes, or the read would have failed for ever with nothing to blame: a read that spans another shard's bad block falls back to single records, and a table's slot must have its record's exact size.

Both the torn end and the loss were lasting verdicts, and lost acknowledged writes when the errors passed. [Read errors that pass](read-errors-that-pass.md) replaces them.
