# An old folder got a false alarm

Area: recovery. State: fixed.

**Found by** the model tester of chains, and that of the operator's tools.

**How it showed.** A folder that was 16 or 128 epochs older than a forced recovery was said to have missing writes, and stayed out.

**Cause.** Copies were compared with a trimmed table of the chosen history, and all that it did not reach counted as lost.

**Fix.** The record keeps what was left out, as [rifts](alarm-forgotten.md), and no table. That judges a copy of any age. Beyond 32 rifts the oldest are merged, and a rebuild knows only the 128 epochs of a table. Status then says that the folder is too old to compare. Records of format 1 get their rifts from the tables that they had.

**Test.** `TestAFolderWhoseWritesTheShardHasRejoinsHoweverOld`, `TestAFolderThatIsTooOldToCompareIsNotSaidToHaveMissingWrites` and `TestRecordsOfFormat1KeepTheirRecoveries`.
