# The operator's clock let a copied ID run again

Area: backups and archives. State: fixed.

**Seen:** by a model tester. On a machine that was 2 h behind or 3 h ahead, `backup` and `restore --partition --as` succeeded, and a retry paid again in the copy.

**Cause:** the copy left out markers that had ended, or were far ahead, by two times. Both were that machine's: the manifest's and the present. The import of a whole export had the same fault, as we then read: by the command's clock it dropped the line for all forgotten IDs.

**Fix:** no time drops a marker. One that would have ended is folded into the partition's marker for all earlier IDs, and those from far ahead are kept. The import gives every shard the edge, and its clock only spares a check.

**Test:** `TestNoClockLeavesACopiedIDFreeToRunAgain`, and for the import `TestAWholeImportIntoALongerWindowRunsNoIDOfAPartitionWithoutKeys`.

**Cost:** a whole import makes one more entry in each shard.
