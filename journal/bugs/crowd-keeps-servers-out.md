# A crowd at a full port kept servers out

Area: security. State: open.

**Found by** the second reader of [the fix for connections' memory](connections-outside-the-ledger.md), which caused it. The tester of the clients found the last part.

**How it showed.** With 4,000 gRPC callers in TLS, a node of 128 MiB served none in five of seven runs of 13 s on busy cores: its gateway could not connect to the node itself. 1,000 silent sockets delayed a server's connection by 1.5 s. And a node of 256 MiB took 516 Go clients in TLS where it has room for 1,250.

**Cause.** A full port has few places for newcomers, and the others stood in the system's queue, 3,500 deep. Each had its handshake or its 250 ms in turn, which took far longer than the 2 s for which a server dials. A newcomer whose first bytes the server was working on also counted as silent. And the idle connection on which a Go client had fetched the map kept a place.

**Fix.** Time in the queue counts. A socket that finds no room, and has waited 250 ms, is closed if it is silent or if others are behind it and the clients' part is full. Of nine runs all then served their callers, within 7 s. A newcomer is silent only while the server is in a read. A connection that has only asked a question stays only while the port is nearly empty.

**Cost.** Part of such a crowd gets a closed connection instead of HTTP 503. On a busy node each question for the map takes a new connection.

**Second fix.** That dropped servers with the crowd, so they got in only by trying again. It was thought that a server cannot be told apart before its handshake, but its first bytes can be read without taking them: the path of its request, or in TLS a protocol that it offers. Such a socket is never dropped from the queue, and takes the place of the oldest newcomer that is no server. The word is not checked, and gains only that place. The queue also stood if clients had all their files and not all their memory.

A real node of 128 MiB in TLS had a crowd that kept connecting, on the same three cores:

| Callers | Connections of a server, in how many tries | Longest |
|---|---|---|
| 4,000, before; after | 30 in 49; 40 in 40 | 1.3 s; 0.6 s |
| 8,000, before; after | 9 in 30; 27 in 27 | 4.2 s; 1.4 s |

**Left.** A crowd that overflows the system's queue delays a server before the port sees it. Only Linux says how long a socket has waited, and shows its bytes. `TestACrowdThatOverflowsTheSystemsQueueDelaysNoServer` is marked as a known bug.

I tried ending each socket's grace once the queue is half full. With 8,000 and 15,000 callers on the three cores of a real node of 128 MiB, the queue still overflowed, since the crowd connected faster than the port closed. 6 of a server's 102 connections took over a second, against 9 of 63 and two that failed before. It was taken out again: with a short queue it would drop an ordinary burst of clients, and servers whose first bytes have not come. A second port for servers would mend it, but every process has one.

**Test.** The four in `transport/port_linux_test.go`, and `TestConnectionsThatOnlyAskedLeaveTheRoomToCalls`. Each failed without the fix.
