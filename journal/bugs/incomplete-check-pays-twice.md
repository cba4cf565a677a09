# An update paid a second guest after an incomplete check

Area: request IDs. State: open.

**Found by** a model tester.

**How it showed.** A guest had moved away, and its home was lost. A new delivery, an undated update and one from a fast clock each paid another guest, and a late resolve cancelled a paid commit.

**Cause.** The guest's parts were lost with the shard that it had left. It still has the traces, but those do not name their homes.

**Fix.** In part. A named update from the minute after the loss is refused and offered a later beginning, and an undated one is refused for an hour. A new delivery, a late resolve and an expiring ID from a fast clock [need traces that name their homes](../clocks-and-traces.md#what-is-left).

**Cost.** A program that sends named updates without `began_at_ms` has them refused for that hour.

**Test.** `TestBehindAGapNoUpdateRunsAgainForBeingUndatedOrFast`. `TestBehindAGapNoOtherCallPaysASecondGuest` is marked.
