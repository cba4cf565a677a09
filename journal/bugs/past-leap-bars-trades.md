# A past leap of the clocks barred trades after a harmless recovery

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** Two members had been a day ahead for 4 s. After a later move and a `recover --without`, all new commits with guests were `TOO_OLD`.

**Cause.** The loss was dated by the shard's time, which never goes back.

**Fix.** It is [dated by the clocks as they are](../clocks-and-traces.md).

**Cost.** Until real time has caught up with the shard's, a named call in the minute after a check needs the beginning that it is offered.

**Test.** `TestAPastLeapOfTheClocksBarsNoNewCallAfterAGap`.
