# An undated retry ran again an hour after its ID was erased

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A request without `began_at_ms` applied a second time, over an hour after `forget-ids`. By reading, the same held after a partition's restore, and after the end of an ID from level 1.

**Cause.** Those marks lasted an hour. After that only a call's beginning turned it away.

**Fix.** A mark stays for good unless [the ID's stamp](../life-of-an-id.md#stamps) shows that its call was dated. `forget-ids` needs level 2, since level 1 has no such mark.

**Cost.** About 25 bytes in each named ID. Each ID without a dated stamp leaves a small row for good, and its name then needs `began_at_ms`.

**Tests.** `TestAnUndatedRetryNeverOutlivesItsID`, `TestAnIDFromLevel1IsFencedForGood`.
