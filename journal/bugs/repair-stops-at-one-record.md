# One wide or busy record stopped an index's `Repair` for all others

Area: clients. State: fixed.

**Found by** two model testers.

**How it showed.** With 200 terms in each of three indexes, every `Repair` failed with "more than 1000 operations", and named no record. With 100 bidders on one lot it ended as a conflict after 10 s, and left 28,500 lots out. A record with 800 entries could not be deleted once a fifth index was added.

**Cause.** Each record had an update with a guard for each entry and a put for each missing one, in three round trips. The first error cancelled the rest. Only the terms of each index had a limit, and not their sum.

**Fix.** A fault is found in one plain read of the record and its entries, so `Check` cannot conflict. Only mending is an update, which guards just the record. One that is starved is named at the end. A record may have 950 entries. If later indexes take it past that, it gets none of theirs, and `Delete` asks each index whether it has the record.

**Test.** `TestTables`, in "take wide records" and "pass a busy record".

**Cost.** `Put` rejects a record with 951 to 998 entries, which it used to take.
