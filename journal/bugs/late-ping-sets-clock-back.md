# A pause made keys expire late for as long as the service had no quorum

Area: reads and expiry. State: fixed.

**Found by** a model tester of the core.

**How it showed.** Nodes were paused for 11 s, and two members were killed meanwhile. From then on locks of 1 s went about 10 s late.

**Cause.** A node took each ping's time as the member's clock at that moment. The dead members' last pings had waited out the pause, and no later ones corrected them.

**Fix.** A ping never sets a reading below the bound that the member's echoes have proved. An echo has a known round trip, so it still shows a clock that was really set back. It costs nothing.

**Test.** `TestAPingThatWaitedOutAPauseSetsNoClockBack`.
