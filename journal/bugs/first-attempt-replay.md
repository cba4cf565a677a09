# A first attempt came back as a replay

Area: request IDs. State: fixed.

**Found by** a run of `TestScripts` under the race detector.

**How it showed.** A JSON commit that was sent once had `replay: true`.

**Cause.** The gateway's own client [hung up after 2 s of silence](silence.md) and sent the commit again. With a tail that is paused for 3 s it shows every time. That this was also the cause of the one failure is inferred: the test had long time-outs, so no head had changed.

**Fix.** The signs of life. After a real change of head, a replay is the right answer.

**Test.** `TestAFirstAttemptThatTakesLongIsNoReplay`. `TestScriptsAcrossChangesOfHead` checks the contract's answers with the default time-outs.
