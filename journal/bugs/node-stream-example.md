# The Node.js stream example hung on a silent node

Area: clients. State: fixed.

**Found by** the model tester of the clients.

**How it showed.** With its node stopped, `stream.js` printed nothing and tried no other.

**Cause.** Only the node kept a call's time-out.

**Fix.** Each call has a timer, and the example also leaves a node that answers `DEADLINE`. With TLS the process then still did not end, because of a pending handshake, so both examples close their sessions.

**Test.** `TestTrade` in `examples/node` pauses a node.
