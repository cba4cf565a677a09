# `catena up` was never ready after a node was removed

Area: commands and monitoring. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** It printed "node4 is not up yet" for ever.

**Cause.** It waited for every running child to be listed, and a removed node is turned away.

**Fix.** The status lists the removed nodes, and `up` does not wait for those.

**Test.** `TestUpIsReadyAfterANodeWasRemoved`.
