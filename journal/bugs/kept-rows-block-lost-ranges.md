# Kept rows block `open-lost-ranges`, even if there are none

Area: resharding. State: fixed.

**Found by** a model tester.

**How it showed.** In a cluster that had once been rebuilt, a shard lost all its disks. It then had an alarm for rows of a range that it had given away, although it was empty, and `open-lost-ranges` and `reshard` were refused until a `discard`. After a later rebuild, a plain `reshard` can raise the same alarm. Release 0.8.0 keeps no such rows, and so lacks this.

**Cause.** `erasable` went by ranges and not by rows. And a shard remembers a forfeited range for good, so the rows that a later move left there passed for forfeited ones.

**Fix.** The erasure of a kept range goes on until it meets a row, so an empty one ends by itself. Commands wait for that, and are refused only once a row is met. When a plain move leaves rows in a range whose forfeited rows are gone, the shard forgets that forfeit.

**Cost.** The alarm shows until the scan has ended, since "lost" would be the wrong word for rows that may be there. In a rebuilt cluster, the warning for a range ends by itself once that has come back and left again.

**Left.** Rows that are really kept still stop every move until they are discarded. So do those of a plain move that is being erased just as the service is rebuilt, or reaches level 4, if their range was once forfeited.

**Tests.** `TestAShardKeepsAForfeitedRangeOnlyIfThatHasRows` and `TestAPlainMoveKeepsNoRowsOfARangeThatWasOnceForfeited`.
