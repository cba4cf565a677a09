# A session took calls for half a second after its certificate had ended

Area: security. State: fixed.

**Found by** a model tester, who sent a write by datagram 50 ms after the end, while the session's stream waited for memory. It applied.

**Cause.** A node closes the socket at a certificate's end, and the stream's reader then ends the session. A reader that waits for memory does not read, so only the next sign of life found the socket closed.

**Fix.** A session takes no calls while its stream waits. That covers every reason for which a node closes a socket.

**Test.** `TestASessionWaitsWhileItsStreamWaitsForMemory`.
