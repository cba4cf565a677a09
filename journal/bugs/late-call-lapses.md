# A rebuild, or a recovery without a member, could take effect at any later time

Area: recovery. State: fixed.

**Found by** a model, reading the fix for late orders. It was not shown on processes.

**Cause.** Other calls of an operator name the version of the map that they follow. These two come when the service has no map to go by. One that waited in a paused server could meet a later outage.

**Fix.** Before each call, the caller asks the server for a reading of its monotonic clock, and names that in the call. The server refuses a call 20 s after that moment, or if it has restarted. A relay does the same for the next hop, within its own call's time. A deadline by the wall clock would have failed with wrong clocks, which is when an operator needs these calls.

**Test.** `TestACallThatIsHeldUpPastItsTimeDoesNothing`, which fails without the fix.

**Cost.** One more round trip for each hop of an operator's call. The command and the servers of 0.6.0 have no such bound.
