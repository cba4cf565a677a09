# The guide's `noteOwners` could not go on from what 0.8.0's had written

Area: clients. State: fixed.

**Found by** a model tester, who tried to break [the fix for long names](examples-stop-at-the-limits.md).

**How it showed.** The consumer stopped with `ID_REUSED` at every start for an hour, and `Owner` was invalid for each item that the old one had noted.

**Cause.** The holder had moved into the value, under the same request ID, and `Owner` read only the value. Long items had moved to hashed partitions.

**Fix.** The IDs have a form of their own, and `Owner` reads the key where there is no value. An item's partition is not hashed, since its name always fits. So nothing has to be rebuilt, which the feed could not do for items older than its keep.

**Test.** `TestGame`, in "owners without values".

**Cost.** None.
