# Behind a proxy that retries, an applied write came back as retryable

Area: the gateway. State: fixed.

**Seen.** The first try ended as unknown. The proxy sent it to another node, which had no map, and passed on that node's "retryable".

**At first no fix was seen.** The second node's answer is true of the request that it got, and nothing in that request shows the first. It could call every refusal unknown, which would take "nothing happened" from all callers who have no such proxy. Another status for unknown outcomes would not help, since proxies also retry on broken connections and time-outs. The ID still makes the write apply once. The API reference says which outcomes are final behind such a proxy.

**Why no node can know.** Take two runs with a node that is cut off. In one the proxy's first try was applied elsewhere, and in the other there was no first try. The node has the same state and gets the same bytes in both, so it gives the same answer. Only "unknown" is true of both. These ways out were weighed on paper.

| Option | Verdict |
|---|---|
| Say "unknown" if the request has `Via` or `X-Forwarded-For` | A proxy need not add either, and one that never retries may |
| Look the ID up before saying "retryable" | The node says that when it cannot reach the shard. A first try may also still be on its way |
| The client says that this is its first attempt | The proxy repeats those bytes too |
| A ticket that only one node takes, once | It works, but adds a round trip, and released programs send none |

**Fix.** The first option was taken after all. Most proxies add such a header, and any can be told to. One that never retries costs its callers only a repeat under the same ID. So a write with one gets "unknown" for "retryable", with the same reason. A proxy that hides stays an exception. Conflicts stay conflicts, or no update loop could work behind a proxy.

**Test.** `TestAProxysSecondTryDoesNotDenyTheFirst`.
