# A partition's cursor passed what its certificate could not read

Area: security. State: fixed.

**Found by** a model tester. The cursor of one partition was resumed under a certificate for others. That succeeded, and the right certificate then got none of five commits.

**Cause.** A cursor has only the partition's hash, so the node filtered it as it does a wide feed.

**Fix.** A poll says that its cursor is that of one partition. A record or key with that hash which the prefixes leave out is then a refusal. The name in the cursor would refuse it sooner, but 0.6.0 could not read such a cursor.

**Test.** `TestAPartitionsCursorDoesNotPassWhatItsCertificateMayNotRead`, which fails without the fix.

**Cost.** The refusal shows that a partition with that hash has data.
