# Behind a proxy, an offered beginning made a call pay twice

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A call from a fast clock had a keep of 2 s. Its first try was applied but ended as unknown, and the proxy sent it again. That try got `TOO_OLD` with a `begin_at_ms`. The caller knew of only one attempt, took the offer, and paid again.

**Cause.** Only a call that has sent no other attempt may take an offer. The gateway hid `RETRYABLE` from a proxied write for the same reason, but passed the offer on.

**Fix.** A write that came through a proxy gets no offer.

**Cost.** Behind a proxy, a call that needs an offer fails. That is one from a wrong clock, one in the minute after its name was erased, and a named update in the minute after a gap.

**Test.** `TestAProxysTryIsOfferedNoOtherBeginning`.
