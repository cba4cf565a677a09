# A fast clock emptied the check after a loss

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** The head was 3 h ahead during its check, which kept no expiring ID and counted as complete. An update then paid a second guest, and a resolve cancelled a paid commit.

**Cause.** The job dropped the markers of expired IDs by its node's wall clock.

**Fix.** It skips an ID only if that has also expired by the shard's time, and the check's end takes the shard's edge past all that it skipped. Whether a missing trace has ended goes by the guest's own time.

**Cost.** None that was measured.

**Test.** `TestNoClockMakesACheckDropAnExpiringID`.
