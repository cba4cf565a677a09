# On a busy link a rare loss cost a call 100 ms

Area: clients. State: fixed.

**Found by** a model tester, with one packet in 1,000 lost. Of 60,000 calls, 18 and 39 took over 80 ms, and none for a client of 0.8.0 beside it.

**Cause.** Only a late answer started a check. On a sound path that waits for 100 ms, so that a node's stall brings no crowd of checks.

**Fix.** Three answers that show a gap start one too. A node says in each whether it lacks a call, and whether all earlier answers have left, since one that waits for its commit leaves a gap as well. On a link with few calls a first loss still costs 100 ms.

**Test.** `TestLaterAnswersShowALossWithNoWait`, and `TestAnAnswerThatIsHeldIsNoSignOfALoss`.
