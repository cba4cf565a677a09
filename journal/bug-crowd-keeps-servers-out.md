# A crowd at a full port kept servers out

**Found by** the second reader of [the fix for connections' memory](bug-connections-outside-the-ledger.md), which caused it. The tester of the clients found the last part.

**How it showed.** With 4,000 gRPC callers in TLS, a node of 128 MiB served none in five of seven runs of 13 s on busy cores: its gateway could not connect to the node itself. 1,000 silent sockets delayed a server's connection by 1.5 s. And a node of 256 MiB took 516 Go clients in TLS where it has room for 1,250.

**Cause.** A full port has few places for newcomers, and the others stood in the system's queue, 3,500 deep. Each had its handshake or its 250 ms in turn, which took far longer than the 2 s for which a server dials. A newcomer whose first bytes the server was working on also counted as silent. And the idle connection on which a Go client had fetched the map kept a place.

**Fix.** Time in the queue counts. A socket that finds no room, and has waited 250 ms, is closed if it is silent or if others are behind it and the clients' part is full. Of nine runs all then served their callers, within 7 s. A newcomer is silent only while the server is in a read. A connection that has only asked a question stays only while the port is nearly empty.

**Cost.** Part of such a crowd gets a closed connection instead of HTTP 503. On a busy node each question for the map takes a new connection.

**Left.** A server cannot be told from the crowd before its handshake, so it gets in only by trying again. Callers that stall in a handshake hold a place for 2 s each; that was not tried. Only Linux says how long a socket has waited.

**Test.** The three in `transport/port_linux_test.go`, and `TestConnectionsThatOnlyAskedLeaveTheRoomToCalls`. Each failed without the fix.
