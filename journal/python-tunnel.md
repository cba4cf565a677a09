# Python's connections go through a tunnel

**The problem.** Every client must check that a server's certificate has the role of a node. gRPC for Python shows a client no certificate, and has no hook to judge one. So the client checked only its greeting, on another connection. A test with one certificate for the greeting and another for the calls got its read answered.

| Option | Why not |
|---|---|
| Trust only the certificate that the greeting showed | Behind a load balancer the next connection reaches another node. Not built. |
| Speak HTTP/2 ourselves, and drop gRPC | It would also end the trouble with forks. But it is a protocol of our own to keep right, for one check. Not built. |
| A tunnel on a Unix socket | It needs a private folder, and asyncio has no such sockets on Windows. Not built. |
| **A tunnel on the loopback** | Chosen. |

Python's `ssl` makes the connection and checks the role. gRPC connects to a port of the same process, in plain text. Any local program could try that port, and would act with our certificate. So gRPC must first send a secret, as the name in a `CONNECT`. The option for that, `grpc.http_connect_server`, is not in gRPC's public list. If a release dropped it, no call would pass, and none would go unchecked.

At first only TLS took this way. Then a tester showed that a large call on a slow link counted as silence, because gRPC shows only whole messages. The tunnel sees each byte, so now every connection takes it.

**What it costs.** We expected the event loop to pay for the encryption and a copy. Messages carry many calls, so that is lost in the noise. These are trades a second with 1,024 callers, in alternating runs of 4 s on two cores of a busy machine. "After" has all the fixes to the clients since 0.8.0.

| Client | 0.8.0 | After |
|---|---|---|
| Python with TLS | 15,559, 13,668, 14,748 | 14,154, 14,768, 13,250 |
| Python without, before it had the tunnel | 16,478, 16,379, 14,275 | 13,333, 14,226, 13,681 |
| Python without, on a later run with the tunnel | 14,537, 15,680, 14,410 | 12,458, 14,466, 15,785 |
| C# | 41,960, 35,045, 34,795 | 30,310, 48,612, 40,050 |
| TypeScript, one run of 10 s | 19,483 | 23,176 |

Python without TLS was slower in five pairs of six, by up to 19%. A commit now makes one more coroutine, and asks three times for the ID of its process. A program that blocks its event loop now also holds up gRPC's pings, so a feed may have to connect again.
