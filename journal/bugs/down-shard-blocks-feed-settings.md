# A shard that was down kept all others from new settings of the feed

Area: the change feed. State: fixed.

**Found by** a model tester of the archive and the feed, by reading. It was in no release.

**How it showed.** With one shard down, `catena feed --off` changed no other.

**Cause.** The command read every shard's settings first, to keep those that it was not given.

**Fix.** It reads them all only for a shard that has no feed yet, or for `--size` alone.

**Cost.** None.

**Test.** `TestAShardThatIsDownKeepsNoOtherFromNewSettings`.
