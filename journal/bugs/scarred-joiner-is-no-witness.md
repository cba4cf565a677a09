# After a rebuild, a shard waited for `accept-loss` although a joiner showed that nothing was lost

Area: recovery. State: fixed.

**Found by** the simulator, at seed 780883, the only one of a million that failed. It needs the new phase that scars logs.

**How it showed.** Two logs were scarred among unacknowledged writes. One of those nodes assembled a copy and was destroyed as its chain was published, with the other as a joiner. Then the service lost its state. The third member had every committed write, and the rebuilt service waited for good. Nothing was lost or answered wrongly.

**Cause.** A rebuilt service believes the end of a history only if a member of the newest chain has its disk. It drew those witnesses from the copies that may set that end, which a scarred one may not. But this scar was older than the chain: the folder still listed the run that had joined it.

**Fix.** A scarred copy is a witness if its folder lists that run. It still sets no end, and its later writes are kept under an alarm.

**Test.** `TestAJoinerWithAnOlderScarShowsThatItsChainNeverOpened`, and the seed. It was not shown on real processes.
