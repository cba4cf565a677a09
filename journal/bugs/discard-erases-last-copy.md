# The order to discard never lapsed

Area: recovery. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** `discard` was given for a node that was down. Much later its copy had become the last, status asked for it, and the node erased it at its start.

**Cause.** The order stood for good, and went to every new run, also under a seal.

**Fix.** The word is bound to the copy's last write, and lapses at a seal. The order goes to one run, after that has shown the copy and a full copy has answered, and is withdrawn when either is out of contact. Orders that an earlier release stored are dropped.

An order that is already on its way cannot be called back. The full copies can still be lost in that moment, as they can just after the erasure.

**Test.** `TestAnOrderToDiscardLapsesAtASeal`, `TestAnOrderToDiscardIsForOneCopy`, and the simulator's `observeEvidence`.
