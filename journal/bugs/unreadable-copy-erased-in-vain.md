# An unreadable copy was erased for a snapshot that still had no room

Area: disk space. State: fixed.

**Found by** a model that read [the fix for damaged copies](damaged-copy-keeps-space.md).

**How it showed.** Only in a test. A joiner could not read its tables, and lacked more space than those took. It erased them all the same.

**Cause.** Any refused claim had a damaged database make way. No recovery reads one that is marked as damaged, so that loses nothing. But one that only failed to be read has no mark, and may be sound at the next start. If both other members were then lost, `accept-loss` could have gone on from it.

**Fix.** A refusal says how much is lacking. An unmarked copy makes way only if its tables cover that. A marked one always does, since its space helps the node's other shards.

**Tests.** `TestAnUnreadableCopyMakesWayOnlyIfThatIsEnough` and `TestARefusedClaimFitsOnceWhatItLacksIsFreed`.
