# After a rebuild, an old memo disowned the only full copy

Area: recovery. State: fixed.

**Found by** the simulator (seed 50301498).

**How it showed.** The folders had no memos, as in release 0.2.0, and an older copy of the service told two emptied nodes of epoch 10. After the rebuild the shard waited for `accept-loss`, although a third node had all of epoch 17.

**Cause.** That node had been in epoch 10 on an earlier disk. A member of the newest known chain without its disk was taken for damaged if its copy was of that epoch or any later one.

**Fix.** The chain judges only copies of its own epoch.

The same run showed that `destroyed` was refused, as for a node that is not down, just after a rebuild had recorded the node as destroyed. It is now safe to repeat at once.

**Test.** `TestACopyThatIsNewerThanEveryMemoIsNotJudgedByAnEarlierDisk` and `TestANodeThatARebuildRecordsAsDestroyedCanBeDeclaredSoAtOnce` failed before.
