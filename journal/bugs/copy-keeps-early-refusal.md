# A copy was silent about an ID with another outcome

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A retry reached the empty partition before its copy, and was refused. The copy brought the payment and said nothing, and the ID stayed refused.

**Cause.** `planMissing` dropped each ID that had a row, without comparing the two.

**Fix.** The command names each such ID. The cluster's outcome stays, as in an import: both outcomes have been given by then, and a client may have acted on either. So the ID still denies an effect that is there. Since then [an applied outcome replaces a refusal](../refills-and-imports.md).

**Test.** `TestAnAppliedOutcomeThatComesWithItsKeysReplacesOnlyARefusal`.

**Cost.** None.
