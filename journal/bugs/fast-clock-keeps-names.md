# A head's fast clock kept a name for a day

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A name with a keep of 2 s was committed while its head was a day ahead. A new call then got a replay, and paid nothing.

**Cause.** The keep counted from the later of the head's clock and the members'.

**Fix.** A head that [most members, and at least two, outvote](../clocks-and-traces.md) does not count.

**Cost.** If the caller's clock sides with such a head by over a minute, a call with a keep is retryable for as long as that lasts.

**Test.** `TestAHeadsFastClockKeepsNoNameForLonger` and `TestOneWrongMemberCannotPutANodeInTheLead`.
