# A word for one recovery held for later ones

Area: recovery. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** After a truthful `recover --without`, the one node that was up assembled everything and then lost its disk. The shard opened on a snapshot with no further command, within f failures.

**Cause.** The word stood until an epoch opened, and nothing compared a later seal with what it had been given for.

**Fix.** The record keeps the most that could be assembled under the word, and the word lapses if a seal reaches less. Status shows it, and its lapse. `destroyed` states a fact and cannot lapse, so the record also keeps how far each member's copy had come: one that shows less has lost its disk. It costs a repeated command if the node with the end of history restarts slowly, and a few more Raft entries in each recovery.

A node that showed more and then comes back empty cannot hold a recovery up. Its last entries may never have committed, and within f the shard must come back by itself.

**Test.** `TestAWordLapsesWhenARecoveryReachesLess`, `TestStatusShowsAWordThatStands`, and the simulator's `checkAssembly`.
