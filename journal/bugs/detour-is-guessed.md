# Gateways guessed their detour for half a minute

Area: the gateway. State: fixed.

**Found by** a model tester of cuts.

**How it showed.** After a steady cut between two racks of three, JSON writes at their nodes failed or waited for up to 30 s, although every chain had mended.

**Cause.** A gateway tried one random node at a time, also of its own rack or beyond the cut. Each wrong guess cost 4 s.

**Fix.** It tries three nodes at once, of three racks if there are so many, and keeps the first connection.

**Cost.** Three times as many attempts at a detour. Without racks, or with several cuts, all three guesses can still be wrong.

**Test.** `TestEachDetourTriesARackOnNeitherSideOfACut`.
