# Three time limits did not hold

Area: the gateway. State: fixed.

**Found by** the model tester of overloads, and the model tester of the libraries.

**How it showed.** A JSON call ran on past 2 min. Half a body that was turned away, and half of the first headers in HTTP/2, kept their connections for good.

**Cause.** Limits were set handler by handler, the 2 min were only a deadline for writing, and `ReadHeaderTimeout` does not cover HTTP/2.

**Fix.** `transport.Server` gives each read of a body and each 64 KiB of a response 30 s, unless the handler sets its own deadline. A call's context ends at 2 min. A connection in HTTP/2 that makes no request in 10 s is closed. Its [later headers](later-headers-in-http2.md) were covered afterwards. Pings would have done that too, but would also close every caller that pauses for 5 s.

**Test.** `TestNoCallOutlastsTheLimit`, and those in `transport/deadlines_test.go`.
