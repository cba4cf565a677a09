# Three clients counted each page of a scan as an operation

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** One scan of 40,000 keys and 999 deletes were `INVALID` in TypeScript, Python and C#.

**Cause.** They kept a guard for each page.

**Fix.** They join the guards of adjoining pages when a request needs the room, as Go does.

**Test.** `test_adjoining_pages_count_as_one_range`, and its likes in C# and TypeScript.

**Cost.** None.
