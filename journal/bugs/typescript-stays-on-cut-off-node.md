# TypeScript clients stayed on a node that was cut off

Area: clients. State: fixed.

**Found by** a model tester of the clients.

**How it showed.** Other callers had filled that node's queue. Call after call failed there after 10 s, while three nodes served.

**Cause.** The client left a node only when an attempt timed out, and this one refused at once.

**Fix.** It also leaves when a call has been turned away for 2 s, whatever the reason.

**Cost.** In a long overload a client changes its node, at most once a second.

**Test.** "a client leaves a node that keeps turning its call away" in `failover.test.ts`.
