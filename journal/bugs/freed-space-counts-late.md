# Writes were refused for 3 s after a full disk had space again

Area: disk space. State: fixed.

**Found by** the model that ran the [independent check](../independent-check.md), which left the cause open.

**How it showed.** Writes got `DISK_FULL` for up to 3.1 s after space was freed. The manual says a second.

**Cause.** A quota does not show in the free space, so after a failed write that counted as zero for 3 s, whatever the file system said.

**Fix.** The failure is forgotten once the free space has grown by more than the node's own failed flush and merge can have given back. A raised quota still takes up to 3 s, since nothing shows it.

**Cost.** One more look at the file system for each failed write.

**Test.** `TestSpaceThatIsFreedJustAfterAFailedWriteCountsAtOnce`.
