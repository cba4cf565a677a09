# On a busy cluster the oldest start was always too old

Area: the change feed. State: fixed.

**Found by** a model tester. 48 of 48 tries failed.

**Cause.** A place began exactly at the floor, which rose before its first page.

**Fix.** Records stay for half of `--keep` longer, up to a minute. The oldest start, and the reach that `catena feed` shows, leave out those and the last sixteenth of `--size`. Starting again after the error would only help until the first page. A disk that is short of room gives no head start.

**Test.** `TestAConsumerFromTheOldestHasAHeadStart`.

**Cost.** Up to a minute more of records on disk.
