# A kept history yields to nodes that return

Area: recovery. State: fixed with a limit.

**Found by** a model tester.

**How it showed.** Of three nodes, one kept acknowledged writes under an alarm. After a rebuild the operator stopped the other two, and chose its history with `accept-loss --keep`. The shard then waited for a second node. When the stopped ones were started, it opened on their history without asking. The chosen writes stayed under their alarm. Release 0.8.0 does the same.

**Cause.** The word lapses, since the best history now lacks its entry. Then all nodes have reported, and `weighUnsure` sees no rival, because one history is a known recovery's sequel to the other. So no word is needed.

**Fix.** From level 4, the record keeps the last entry of the history that `--keep` named, until an epoch opens or another loss is accepted. A node that has this entry counts as a rival while the shard would go on without it. So the shard waits, and the status lists both histories.

**Two wrong tries.** The first went by the highest report. The simulator's seed 6001 then waited for good: that report ended in an epoch which never opened, and the shard would have kept the entry. The second added no state, and took the entry of any lapsed word. Seed 9495 then waited for an operator, although nobody had chosen a history.

**Cost.** The service's record has a new field. No backup has it, and a rebuild forgets it with all other words.

**Left.** Below level 4 the choice still yields. Without a rebuild the service knows the last chain, and the status offers no `--keep`. If that chain returns before the shard has opened, the shard goes on from it.

**Test.** `TestAKeptHistoryDoesNotYieldToNodesThatReturn`.
