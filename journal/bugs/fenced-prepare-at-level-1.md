# A home sent a Prepare of level 2 to a guest of 0.6.0

Area: upgrades. State: fixed.

**Found by** a model tester of request IDs. No release has it.

**How it showed.** During a rolling upgrade, a commit over two partitions under a forgotten name ended as `UNKNOWN` after 10 s.

**Cause.** The home told its guests of the name's mark at any level, in a form that 0.6.0 ignores.

**Fix.** It does so only from level 2 on. That costs nothing, since no guest looks for a trace below it.

**Test.** `TestALevel1HomeTellsNoGuestOfAMark`.
