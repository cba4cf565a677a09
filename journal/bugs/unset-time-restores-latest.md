# A time that was never set restored the latest state

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** `restore --at 0001-01-01T00:00:00Z` exited with 0, and brought an exploit back. Times with a space, in lower case or with `+0530` were refused.

**Cause.** Go's zero time stood for a flag that was not given, and only strict RFC 3339 was read.

**Fix.** All flags read their times with one function. It takes those forms, and refuses any time up to the start of 1970. Durations may have days and spaces. That costs nothing.

**Tests.** `TestATimeIsReadAsPeopleTypeItUnlessItIsUnset` and `TestADurationIsReadAsPeopleTypeIt`.
