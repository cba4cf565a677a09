# A test could not copy a running node's folder

Area: tests. State: fixed.

**Found by** the full CI, once, on a crowded machine.

**How it showed.** `TestNoGuardFromALostHistoryHolds` failed in its set-up: "open identity-copy.tmp: no such file or directory".

**Cause.** The test copies the folder of a node that runs, and the node renamed a temporary file between the listing and the read. `restartWithOldCopies` did the same.

**Fix.** Both begin the copy again. Their workloads and assertions are unchanged.

**Test.** The same tests.
