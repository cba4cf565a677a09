# A long read lost its work whenever its client got large values

Area: reads and expiry. State: fixed.

**Found by** the model tester of transactions.

**How it showed.** A scan of 0.25 s never ended while the same client got saves from that node.

**Cause.** Before each slice, a read was dropped if its client had many unread answers. A sound client has that for moments.

**Fix.** A read that is long, or has waited for memory, is dropped only if its connection has ended. Its reply is in the ledger, and a client that reads nothing is closed once others lack memory.

**Test.** `TestALongReadOutlastsAMomentInWhichItsClientIsBehind`.
