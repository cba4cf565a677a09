# An update that Go applied was invalid in TypeScript

Area: clients. State: fixed.

**Found by** a model tester. A run scanned for one key and deleted it, 160 times.

**Cause.** Each scan passed the deleted keys in doubling pages, and each page is a guard, of which a request has 1,000.

**Fix.** As in Go, the first page has room for the keys that the run has removed.

**Test.** "a run takes keys from a queue with one guard for each", which fails without the fix.

**Cost.** None.
