# A joiner waited for ever for a source that was never ready

Area: failover and repair. State: fixed.

**Found by** the model tester of disks. It came in with [the fix for copies that started over](copy-starts-over.md).

**How it showed.** The tail's flush found no space, and another member lost its folder. After 90 s the joiner had 0 bytes, although the head was healthy.

**Cause.** A source says "not ready" each second until its flush has ended, and the joiner waited for as long as that source was in the chain.

**Fix.** The joiner gives up after 10 s, whatever the reason for the wait, and so asks the next source. Each time it comes back to a source it waits twice as long, up to 320 s, so one that is merely slow still gets its copy across.

**Test.** `TestASourceThatIsNotReadyIsGivenUpAndHasLongerTheNextTime`.
