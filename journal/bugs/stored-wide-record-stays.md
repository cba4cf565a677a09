# A wide record that 0.8.0 had indexed could not be deleted or shrunk

Area: clients. State: fixed.

**Found by** a model tester, who tried to break [the limit of 950 entries](repair-stops-at-one-record.md).

**How it showed.** `Delete` of a record with 992 terms in ten indexes was invalid. One that had grown to 1,980 terms could not be shrunk in any step.

**Cause.** Above 950, the table asked each index whether it had the record, and those guards took the commit past 1,000 operations. `Put` refused over 950 terms even when the record had more before.

**Fix.** When it is cheaper and fits, the table deletes and writes all entries without asking. `Put` refuses over 950 only if the record gains entries.

**Test.** `TestTables`, in "let go of wide records that are stored".

**Cost.** None. A record with over 998 entries must still shrink in steps before it is deleted, as in 0.8.0, and such a step takes one more operation for each index.
