# A head's fast clock kept a name for a day

Area: request IDs. State: open.

**Found by** a model tester.

**How it showed.** A name with a keep of 2 s was committed while its head was a day ahead. A new call then got a replay, and paid nothing.

**Cause.** The keep counted from the later of the head's clock and the members'.

**Fix.** A head that [most members, and at least two, outvote](../clocks-and-traces.md) does not count. The bug remains for a head that hears only one member, or of which only one can say that it is ahead. Refusing there would stop all such names for one slow member.

**Cost.** If the caller's clock sides with such a head by over a minute, a call with a keep is retryable for as long as that lasts.

**Test.** `TestAHeadsFastClockKeepsNoNameForLonger` and `TestOneWrongMemberCannotPutANodeInTheLead`. `TestAFastHeadThatNobodyOutvotesKeepsNoNameForLonger` is marked.
