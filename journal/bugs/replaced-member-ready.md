# A replaced member ran on and said that it was ready

Area: failover and repair. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** A member that was paused, replaced and woken stayed up, with `/readyz` at 200.

**Cause.** Only a start compared its roster with the others'.

**Fix.** A survey uses the newest roster in the answers. A member with no leader asks the others each second, and stops with the error that a start gives.

**Test.** `TestAMemberThatWasReplacedWhileItWasCutOffStops`.
