# Scans showed an expired key that a read held

Area: reads and expiry. State: fixed.

**Found by** the model tester of calls over several partitions.

**How it showed.** While the home of a read was down, scans, counts and exports of its guest showed a key 5 s after its deadline.

**Cause.** A key that was held never counted as overdue, and a scan does not wait for the hold of a read.

**Fix.** The scan waits for the holds on that key, as a get does, and from level 2 so does an export of its partition. Deleting the key under the hold would be wrong: the read could then show it beside a write that came after its expiry. So those calls are unavailable until the home is back.

**Test.** `TestAnExpiredKeyThatAReadHoldsIsShownToNoOne`.
