# Import left out a key that had a chosen twin

Area: backups and archives. State: fixed.

**Found by** the model tester of the operator's tools, and at the same time by reading.

**How it showed.** A file of three keys gave "imported 2 keys" and exit code 0.

**Cause.** Lines that repeat a key were found by XXH3, seeded with the partition's hash. For keys of eight bytes the seed is only mixed in, so every key has a twin in every other partition.

**Fix.** The hash is SHA-256 over the partition and the key.

**Test.** `TestAChosenKeyOverrulesNoOther`.
