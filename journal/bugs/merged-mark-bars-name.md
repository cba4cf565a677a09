# After a merge, a name was barred until the source's ID would have ended

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** Two realms had used one name. After an import, and the end of the target's ID, new calls were too old for a day.

**Cause.** An earlier fix left the mark of a long-kept ID at its commit. The import dropped the ID and took the mark.

**Fix.** The mark is made when the ID ends, from [its stamp](../life-of-an-id.md#stamps). That saves a row meanwhile.

**Test.** `TestAMarkThatIsImportedWithoutItsIDBarsNoNewCall`.
