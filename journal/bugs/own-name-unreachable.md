# A node could not reach itself

Area: failover and repair. State: fixed.

**Seen.** With Debian's `127.0.1.1` line for the host's name, every JSON call got 503 while `/readyz` said 200.

**Fix.** A server that dials its own advertised address goes to its listener. TLS still checks the advertised name.
