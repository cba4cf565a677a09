# Each busy gRPC connection took 1 MiB

Area: memory and overload. State: fixed.

**Found by** the model tester of overloads.

**How it showed.** 600 streams on connections of their own took a node of 256 MiB to 700 MiB.

**Cause.** A stream is held back by not reading it, and Go's server buffers a window of 1 MiB for each connection.

**Fix.** A request's window is 64 KiB, the least that is safe, and frames have 16 KiB. The node then reached 224 MiB. One request now moves at most 64 KiB in a round trip. Those bytes are still outside the ledger, so far more connections need a larger budget: 1,900 reached 247 MiB, and 3,500 reached 296. Admitting only 1,365 did not help (303 MiB), probably because those that are turned away take memory first.

**Test.** `TestUnreadRequestsInHTTP2TakeLittleAndHoldUpNoOther`.
