# A limit on a size hid a failed guard

Area: several partitions. State: fixed.

**Found by** the model tester of calls over several partitions.

**How it showed.** An update whose guard had failed was `INVALID`, since the item that it moved had grown. So it did not read again.

**Cause.** A part that was too large ended the call before the other parts were looked at. The home's part and reads had the same fault.

**Fix.** From level 2 such a part takes its hold and votes `INVALID`, which comes after every conflict and refusal. Gets that are too large now end a commit only after its last operation, also within one partition. So a commit that also has a failing operation is refused, where it was invalid.

**Test.** `TestALimitOnASizeHidesNoConflictAndNoRefusal`.
