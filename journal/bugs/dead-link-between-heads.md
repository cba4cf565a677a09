# A dead link between two chains stopped their trades

Area: several partitions. State: fixed.

**Found by** the model testers of the core and of the clients, each by itself.

**How it showed.** Two chains shared no node. After their open connections went dead, no trade between them applied for 120 s, though new connections worked. With only the heads cut off from each other, trades took 2 s, 16 of 2,706 failed, and so did most local writes of a credited key. The status said whole.

**Cause.** Only links within a chain were watched. A dead stream was never made anew, and every first letter went into the cut.

**Fix.** A link that was sent something and stays silent asks for an echo. If that fails it is in doubt, and after a second it is made anew. Letters go round a link in doubt, through another member of that chain.

**Cost.** One echo each way, 100 ms after the last letter on a link that falls quiet.

**Test.** `TestADeadLinkOutsideAllChainsIsDoubtedAndMadeAnew`, and `TestLettersGoRoundALinkInDoubt`.

A later model tester [cut a head off from all of another chain](head-cut-from-another-chain.md).
