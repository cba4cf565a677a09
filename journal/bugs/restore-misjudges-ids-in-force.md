# A restore dropped or denied the ID of a commit that was in force

Area: request IDs. State: fixed.

**Found by** a model tester, in the fix for [dropped IDs](partition-restore-drops-kept-id.md). No release had it.

**How it showed.** An ID was forgotten and imported again. A restore to before both erased it, and its payment applied twice. Another ID was undone, refused on its redelivery, and still refused when its commit was brought back.

**Cause.** The restore judged each name's changes without looking at the row that it had at the time.

**Fix.** It compares them with that row. One with the same outcome is left alone, only the end of that very row counts, and an applied commit replaces a later refusal.

**Cost.** The command keeps those rows in memory, and works this out while the partition is closed.

**Test.** `TestTheIDOfACommitThatIsInForceReplaysAfterARestore`.
