# A client stayed on UDP that a router queued

Area: clients. State: fixed.

**Found by** a model tester, with a router that gave UDP 1 Mbit/s behind a queue, and left TCP alone. The client made 5,148 calls, and one of 0.8.0 beside it 46,613.

**Cause.** Only losses counted against a path. A queue made all answers slow, so none was late, and nothing compared the two ways.

**Fix.** A check follows one parcel in 256 after 4 ms, and one in 16 after a loss. What the stream passes counts as lost. The same script then made 30,881 calls against 46,216. The rest is the times when the client tries the path again.

**Test.** `TestAPathOnWhichDatagramsQueueIsLeft`.
