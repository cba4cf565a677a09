# An invalid argument in `UpdateWithID` cancelled the ID in Go

Area: clients. State: fixed.

**Found by** a model tester, by reading.

**How it showed.** A function that returned `ErrInvalid`, as from an index's `Put`, used its ID up, so the corrected order could not apply. An invalid request should leave its ID free, as it does in the other clients.

**Cause.** Every error from the function counted as its decision.

**Fix.** `ErrInvalid` ends the update like a failed read: it looks for the ID's outcome, and cancels only if one of its own runs is in doubt.

**Test.** `TestAnInvalidArgumentInAnUpdateLeavesItsIDFree`.

**Cost.** A function that means to cancel its ID must return an error of its own.
