# One slow call delayed the repair of a client's other calls

Area: clients. State: fixed.

**Found by** two model testers, with 1 or 2% of packets lost and one commit that waited for a stopped guest. Calls with deadlines of 100 to 250 ms failed, which they did not with 0.8.0.

**Cause.** Checks had begun to back off for the whole session, up to 500 ms, while any call was late. A lane also looked only at its oldest call.

**Fix.** The distance between checks follows from the age of the youngest call that is late, and the session keeps no count.

**Test.** `TestASlowCallDelaysNoOtherCallsCheck`.
