# A call from a fast clock got a replay, and then applied

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A redelivery from 63 s ahead got the replay. After `forget-ids` its next attempt paid again.

**Cause.** An erasure fences the calls that began up to a minute ahead. Only calls that found no row were held to that minute.

**Fix.** A replay is held to it too.

**Cost.** Such a call gets `CLOCK_AHEAD` and a time to begin at, as a first delivery does.

**Test.** `TestACallThatNoErasureCouldFenceGetsNoReplay`.
