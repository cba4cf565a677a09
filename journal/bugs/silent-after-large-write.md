# A silent connection was kept for 10 s after a large write

Area: clients. State: fixed.

**Found by** the model tester of the clients, as a lead.

**How it showed.** In a test in virtual time, a connection that had been given 8 MiB was not replaced after the documented 2 s of silence.

**Cause.** The client added a second for each megabyte that it had written. That dates from before [nodes sent signs of life while they receive](silence.md).

**Fix.** The allowance is gone. Released nodes send no such signs, so a write to one must now arrive within 2 s.

**Test.** `TestAConnectionIsReplacedForSilenceAloneHoweverMuchItWasSent`.
