# An import barred a name that release 0.7.0 had freed

Area: request IDs. State: open.

**Found by** a model tester.

**How it showed.** A name was erased under 0.7.0, and an import brought the remnant of a later use. A new call with the old guest was `TOO_OLD` for good.

**Cause.** That release kept an erasure only in the remnant's fence, which the later one replaced.

**Fix.** The import moves the erasure to a row of its own, under a hash of the remnant's name. A partition's restore or copy still replaces it, since a step under a lock reads no row.

**Cost.** A name whose remnant is for good reads one more row.

**Test.** `TestANameThatRelease07HasFreedStaysFreeAfterARestoreOrAnImport`, whose restore is marked.
