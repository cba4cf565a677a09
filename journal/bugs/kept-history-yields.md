# A kept history yields to nodes that return

Area: recovery. State: open.

**Found by** a model tester.

**How it showed.** Of three nodes, one kept acknowledged writes under an alarm. After a rebuild the operator stopped the other two, and chose its history with `accept-loss --keep`. The shard then waited for a second node. When the stopped ones were started, it opened on their history without asking. The chosen writes stayed under their alarm. Release 0.8.0 does the same.

**Cause,** as read. The word lapses, since the best history now lacks its entry. Then all nodes have reported, and `weighUnsure` sees no rival, because one history is a known recovery's sequel to the other. So no word is needed.

**Not tried,** for lack of time: while a lapsed word's entry lies in a rift of the best history, count the shard as contested, and wait for a new word. Until then, add an empty node before the command, so that the shard opens first.

**Test.** `TestAKeptHistoryDoesNotYieldToNodesThatReturn`, marked.
