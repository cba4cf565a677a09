# A standby skipped an entry that was written anew

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** The archive lost its newest entry after a standby had read it. After `promote`, 20 of 60 writes were missing, and later ones were there.

**Cause.** The archive's command used the lost number again, for more records. The standby remembered only the number.

**Fix.** A shard's point now has 32 bits of the hash of the entry that ends its round, and no round begins unless the archive still has that entry. They share a field with the entry's number, which shards only compare. Below level 2 there is no hash, since a command of 0.6.0 could not go on from it. There the last entry that a shard is done with must have nothing after its time, which catches skipped writes, but not every other history.

**Cost.** Such a standby ends with an error, and can only be opened at its own time.

**Test.** `TestAStandbyDoesNotSkipAnEntryThatWasWrittenAnew`.
