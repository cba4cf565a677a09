# A second Close returned before the callbacks

Area: clients. State: fixed.

**Found by** the model tester of the clients.

**How it showed.** Of two calls of `Close` at once, one returned while callbacks were owed.

**Cause.** The first ran them on its own goroutine, which the second did not wait for.

**Fix.** `Close` runs once, and all callers wait for that.

**Test.** `TestEveryCloseReturnsAfterTheCallbacks`.
