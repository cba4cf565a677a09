# Behind a proxy, a fast clock's update called a paid order invalid

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** An order was paid. A caller whose clock was 100 s fast got it again through HAProxy, and its update ended as `INVALID`, `CLOCK_AHEAD`.

**Cause.** All four clients took `CLOCK_AHEAD` as proof that the ID has no outcome, but a head gives it to an ID with one too. The offer of a beginning hid that, and behind a proxy there is none.

**Fix.** That answer proves nothing. An update with a given ID that gets no other ends as `UNKNOWN`, with the same reason.

**Test.** `TestAFastClockSaysNothingOfASharedID`, and its likes in the other clients.

**Cost.** One more call, and `UNKNOWN` also where the ID is free or is an expiring one from the future.
