# A paused gRPC client stopped all others' large calls

Area: the gateway. State: fixed.

**Found by** the model tester of overloads.

**How it showed.** A client that got SIGSTOP in the middle of large reads kept the gateway's memory for as long as it was paused.

**Cause.** In HTTP/2 a deadline only queues a reset, behind the full socket.

**Fix.** If a write is still blocked a second after it was cut, the connection is closed. All writes are watched, not only large ones. With no shortage, a socket that takes nothing for 30 s is closed.

**Test.** `TestAPausedCallerInHTTP2LosesItsMemoryToOthers`. Its first form passed without the fix, because gzip made its replies small.
