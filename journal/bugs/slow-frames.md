# A reader's slow frames stopped a node's large writes

Area: memory and overload. State: fixed.

**Found by** the model tester of overloads.

**How it showed.** Twelve connections with a reader's certificate each began a large frame and sent two bytes a second. No put of 400 kB got in.

**Cause.** Memory for writes was reserved before the role was looked at, and any byte calmed the watchdog.

**Fix.** A reader's frames reserve on the account for reads. Progress is 64 KiB, in the gateway too, and a transfer may keep others waiting for 30 s in all. A first try counted those 30 s from the transfer's start, which cut slow uploads that had harmed nobody. A frame that moves less than 64 KiB in 30 s is closed in any case. So on a node that is short of memory, a link of under 64 KiB/s cannot carry a large call.

**Test.** `TestAFrameThatTricklesGivesWayToOtherWrites`, `TestAReadersFrameTakesNoMemoryFromWrites` and `TestASlowTransferIsCutOnlyWhileOthersLackMemory`.
