# A run's scan of large moved values was invalid

Area: clients. State: fixed.

**Found by** a model tester of the clients.

**How it showed.** An update moved three values of 3 MiB and scanned their new prefix. It failed with "the values to get are over the limit".

**Cause.** The scan fetched the sources of all moves in one read, in Go and in TypeScript.

**Fix.** If that read is invalid, the scan fetches each half by itself. Always fetching two values at a time would have cost a run of small moves hundreds of round trips.

**Cost.** A few more reads, only where the scan failed before.

**Test.** `TestARunScansMoreMovedValuesThanOneReplyHolds`, and its twin in `calls.test.ts`.
