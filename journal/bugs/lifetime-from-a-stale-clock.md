# A lifetime began before its call was sent

Area: storage. State: fixed.

**Found by** `promisecheck`, in one run of the tests on busy cores.

**How it showed.** A key's deadline was 3 ms earlier than its lifetime from the sending of its call.

**Cause.** A lifetime counted from the later of two readings of the clock: the beginning of the head's step, and the call's arrival. But the arrival is also read before the socket is. If both threads lose their cores just then, both readings are older than the call. That cause was read from the code, and the new test shows that it is possible.

**Fix.** A head reads its clock anew for each entry, after it has taken the calls, as it already did for the feed's times. The rule about the arrival is gone.

**Test.** `TestALifetimeBeginsNoSoonerThanItsCallWasSent`, which replaces the store's test of that rule.
