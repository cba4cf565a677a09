# An update hid that its ID was cancelled

Area: clients. State: fixed.

**Seen.** `UpdateWithID` on a cancelled ID returned its function's error, where the docs promise the ID's outcome.

**Fix.** A cancellation that is a replay is returned as the outcome. The call's own lost Resolve also comes back as a replay, so that error wraps the function's, and `errors.Is` finds both.
