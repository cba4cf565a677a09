# A call applied after a resolve had said that none could

Area: request IDs. State: fixed.

**Found by** a model tester of request IDs.

**How it showed.** Within a minute of an earlier resolve or of `forget-ids`, a commit waited for a paused guest. A resolve said `TOO_OLD`, and then the commit applied.

**Cause.** The call had taken the earlier mark's `begin_at_ms`, a minute ahead. The renewed mark took it for a new call, and offered it another time.

**Fix.** The renewed mark counts every call up to the earlier offer as a repeat.

**Cost.** After such a resolve, new calls with the name are `TOO_OLD` for up to a minute.

**Test.** `TestAResolveStopsACallThatHasTakenTheTimeOfAnEarlierOne`.
