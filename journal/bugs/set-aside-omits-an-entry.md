# A file of set-aside writes lacked an entry that the log had

Area: recovery. State: fixed.

**Found by** seed 7916105 of release 0.5.0.

**Cause.** The log names a loss by sequence numbers. Before the chain heard of one, it had given such a number to a new entry, and so forgot that entry too. The file was written from what the chain remembered. The entry was an opening, and could have been a write. No mark can have covered it, so it was never acknowledged on this node's word.

**Fix.** The file is written from what the log holds. I did not narrow the loss instead: forgetting too much only costs a resend.

**Test.** `TestAnEntryThatTookTheNumberOfALostOneIsSetAsideToo`.
