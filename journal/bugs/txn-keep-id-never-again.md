# `txn --keep-id` never applied again

Area: commands and monitoring. State: fixed.

**Found by** a model tester, whose second run exited with 9 after the ID's end.

**Cause.** The command sent no beginning, so the mark stayed for good.

**Fix.** With that flag each run is a new call, as with `add`. It has no cost. The first fix set `began_at_ms`, which forbids offers, so the command was too old for a minute after `forget-ids`. Now the client dates the call.

**Test.** `TestNamedIDsEndAndMoveWithTheirRealm`.
