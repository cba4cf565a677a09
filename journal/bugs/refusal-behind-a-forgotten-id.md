# A refusal behind a forgotten ID was lost

Area: request IDs. State: fixed.

Found by reading, before any release. A refusal took no version, and a flush keeps the row with the highest. So if a named ID had ended and was then refused or
cancelled before the next flush, the flush kept the deletion, and the ID could run after all.

A named ID's refusal now takes a version. Giving it one only where a deletion is in memory would not do, since replicas flush at different moments.
