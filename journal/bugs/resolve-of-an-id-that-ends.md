# Resolve called every ID with an end invalid

Area: request IDs. State: fixed.

**Found by** reading the fix for [late attempts](../named-ids.md#late-attempts), and then `catena resolve --id a --keep-id 1h` on an applied write.

**How it showed.** `Resolve` and `Peek` of an ID with `KeptFor` ended as `INVALID`. An `UpdateWithID` that had to settle its ID passed that on, which says "no effect" although a run may have committed.

**Cause.** A request with an end must say when its call began. A resolve is always in doubt, so it never got that time.

**Fix.** An update settles with its own beginning, so after the ID's end it is too old to tell. A plain resolve cannot know until when attempts may arrive, since their client's clock may be ahead. It cancels for good, as in JSON and gRPC.

**Test.** `TestAnIDThatEndsIsResolvedLikeAnyOther` and `TestAnUpdateThatGivesUpFindsItsRunUnderAnIDThatEnds`.
