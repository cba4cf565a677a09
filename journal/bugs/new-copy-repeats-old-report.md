# A new copy repeated the last report of an erased one

Area: recovery. State: fixed.

**Found by** the simulator, in 3 of its first 2,000 seeds with freezes.

**How it showed.** A node reported damage to a copy that it had only just begun.

**Cause.** A replica repeats its last report when the shard's access has changed. That report outlasted the erase of its copy. In a shard that had ever been frozen, the next copy's lack of a database looked like such a change. The copy's own report followed in the same step, so the service could see an old alarm or damage only for a moment.

**Fix.** The access is reported after the chain has had its say in the step, and not before. I first had an erase forget the report. That left the same mistake after a snapshot had mended a copy.

**Test.** `TestANewCopyDoesNotRepeatTheLastReportOfAnErasedOne`.
