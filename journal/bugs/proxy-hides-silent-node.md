# Behind a proxy, Python and C# stayed with a silent node

Area: clients. State: fixed.

**Found by** a model tester, in [the fix for slow links](slow-link-counts-as-silence.md).

**How it showed.** Behind HAProxy in HTTP/2, with their node paused, 109 of 138 commits ended as `UNKNOWN`. The clients moved only after the load had stopped.

**Cause.** Any byte counted as the node's life, and the proxy acknowledges each call itself.

**Fix.** A link takes no more calls once it has had no answer for a second past a call's time. New calls get a new link. The proxy then falls silent, and the old rule gives up the rest. A large call on a slow link keeps its bytes moving, and finishes. TypeScript's rule needs the parts of a message, which Python's gRPC does not show.

**Test.** `test_bytes_without_answers_retire_a_link`, and its like in C#.

**Cost.** New calls move after 3 s, and by the rules those that were sent after about 7.5 s. A call that takes over 3 s on a slow link costs a new connection.
