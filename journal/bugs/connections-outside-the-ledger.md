# Connections were outside the ledger

Area: memory and overload. State: fixed.

**Found by** the model that fixed the gateway's memory, with more connections than the script for HTTP/2's buffers has.

**How it showed.** A node of 256 MiB reached 296 with 3,500 busy gRPC connections. With full tables and caches, 4,000 callers took one of 128 MiB to 132 and 137 with streams, to 181 with half a frame of the Go client each, and to 247 with half of long headers.

**Cause.** The port counted connections and not their memory. It allowed a client for each 64 KiB of the whole budget, of which the heap has a third, and three times as many that had no place. A stream was charged 16 KiB and holds 80. Incomplete headers and small frames, and requests in HTTP/2, were charged nothing.

**Fix.** The port has an allowance in bytes, and each of those things takes its measured size from it. That replaces the count of clients and the streams' lease in the ledger. It is no account of the ledger, since connections last, and would keep the common part from all work. New sockets wait in the kernel while the allowance is full. The six kinds of crowd now leave the node of 128 MiB at 111 to 113.

**Cost.** A node of 256 MiB takes 570 streams where it took 2,000, and 380 with a connection each. The manual had promised 600 of those, which was measured only with empty tables. Idle streams pay for a full window too, since any may be held back later.

A second reader tried a port large enough for those 600 again. Crowds in TLS then took the node to 257 and 258 MiB, so it stays. 1,000 Go clients in TLS with three connections each had taken the old node to 292 MiB; about 400 such fit now.

A third model checked the manual's table against the code, and on a real node of 256 MiB. That admitted 383 connections with a stream each, and 313 in TLS, where the manual says 380 and 310. These are the live heap and stacks for each, in KiB, from single runs:

| | Measured; in TLS | Charged by the port and the ledger; in TLS |
|---|---|---|
| Idle after one save | 106; 142 | 144; 176 |
| All sending saves of 1 MiB | 241; 327 | 264; 296 |

So the charge is not too high, and 600 would not fit. The last measurement includes the node's own work on those saves, and is a tenth over the charge. With full tables and 4,000 such callers the node peaked at 227 and 225 MiB.

**What went wrong.**
- The fix [kept servers and new clients out](crowd-keeps-servers-out.md) in its turn.
- A lower cap on clients alone did not help, since those that were turned away took as much.
- With few places for newcomers, a burst of 4,000 TLS handshakes closed each other after their 250 ms, and none got in. One that waits for the server is now spared, and one in its handshake has 2 s.
- Streams that were about to be refused filled their windows first, and took the node to 126. The handler now runs before the next frame is read, and a refusal drops the body.

**Test.** `TestAllTheConnectionsThatANodeAdmitsFitItsBudget`, on the build with cgo. Five of its six cases failed without the fix, one of them because no caller was served. Also `transport/memory_test.go` and `TestOpenStreamsAreBounded`.
