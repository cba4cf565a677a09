# A stream of small calls was refused beside large ones

Area: the gateway. State: fixed.

**Found by** one of 45 runs of `TestScripts` and `TestScriptsAcrossChangesOfHead` under the race detector.

**How it showed.** The first call on a new stream, of 200 bytes, ended the stream with "the node has no room".

**Cause.** An open stream reserved its buffers on the account of large calls, and could neither wait nor overdraw. The scripts' greatest requests ran at the same time. That this was the cause of the one failure is inferred from the message and the code; the test below gives the same message.

**Fix.** A stream's buffers are [the port's](connections-outside-the-ledger.md).

**Test.** `TestAStreamOfSmallCallsOpensWhileLargeOnesHaveAllTheirMemory`, which fails on d52e0e0.
