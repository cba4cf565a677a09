# A kill lost the audit's line of a call that had been answered

Area: security. State: fixed with a limit.

**Found by** a model that read [the fix for a blocked log](log-blocked.md), which caused it.

**How it showed.** Each write to a node's log took 20 ms. The node was killed as soon as it had confirmed a `clear_partition`. In 6 of 6 runs the log had no line for that, and after the fix it had in all 6.

**Cause.** Lines go through a queue, and nobody waited for it.

**Fix.** Whoever logs a line of the audit waits until it is written. That may be a replica's step, so all such waits share 50 ms, which take half a second to earn again.

**Left.** A reader that is stuck or slower than that still costs lines, and so does a power cut, since the log is not synced. The other choice is to refuse operators' calls while the log is stuck, and so a drain or a freeze when it is needed most.

**Cost.** An audited call waits for one write. A flood of them can take up to a tenth of one core's time in waiting.

**Test.** `TestALineOfTheAuditHasLeftTheProcessBeforeItsCallActs` and `TestASlowReaderOfTheAuditHoldsWorkUpOnlyBriefly`.
