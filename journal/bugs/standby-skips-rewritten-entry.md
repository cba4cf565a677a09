# A standby skipped an entry that was written anew

**Found by** a model tester, in release 0.6.0.

**How it showed.** The archive lost its newest entry after a standby had read it. After `promote`, 20 of 60 writes were missing, and later ones were there.

**Cause.** The archive's command used the lost number again, for more records. The standby remembered only the number.

**Fix.** A shard's point now has 32 bits of the hash of the entry that ends its round, and no round begins unless the archive still has that entry. They share a field with the entry's number, which shards only compare. A field of their own would have needed a new level, and so have stopped every standby until its upgrade.

**Cost.** Such a standby ends with an error, and can only be opened at its own time. A command of 0.6.0 cannot carry on with a replay that a later one has moved.

**Test.** `TestAStandbyDoesNotSkipAnEntryThatWasWrittenAnew`.
