# A failing update of the old TypeScript client is too old under a name that has ended (open)

Area: upgrades. State: not changed.

**Found by** a model tester.

**How it showed.** At level 2, `updateWithId` of release 0.6.0 used a name again, and its function threw. It ended as `TOO_OLD`, and not with that error. Nothing was written.

**Cause.** That client then sends a resolve with only the partition and the name, which the ended ID's mark turns away.

**Why no server can fix it.** Take two runs in which a commit applies and its ID ends. In one, its caller never got the answer, and calls `resolve`. In the other, a new update fails. Both send the same bytes to a shard in the same state. The update needs `CANCELLED`, which would tell the first caller that its applied payment never happened. Only "too old to tell" is true of both.

The present client says when its update began, so upgrade it before `catena upgrade`.

**End.** The client of 0.6.0 is no longer supported, and the marked test went with it.
