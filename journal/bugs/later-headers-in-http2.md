# Later headers in HTTP/2 had no time limit

Area: security. State: fixed.

**Found by** the model that fixed [the other time limits](time-limits.md).

**How it showed.** Half of a second request's headers kept a connection for the 5 min of an idle one, and for good beside an open stream.

**Cause.** net/http has no limit for headers in HTTP/2, and does not show when they begin.

**Fix.** The listener follows the bounds of the caller's frames, and sets a deadline from the first byte of any headers. To see those bytes it does the TLS handshake itself, and the server then knows HTTP/2 by its preface, as without TLS. That replaces the timer for a connection's first request.

**Test.** `TestHeadersInHTTP2ThatDoNotEndAreCut`, with and without TLS. Its case "half of a later one" was the test of the known bug. `TestAPauseBetweenRequestsInHTTP2IsNotCut` guards the other side.
