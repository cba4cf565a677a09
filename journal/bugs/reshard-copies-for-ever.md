# A reshard whose copy did not fit never ended

Area: resharding. State: fixed with a limit.

**Found by** a reshard on a disk with room for half of the copy.

**How it showed.** The copy filled the disk, was given up after 10 s, erased and begun again: seven times in 72 s, with a patience of 20 s. The disk was full nearly all that time.

**Cause.** Every byte that was copied counted as progress.

**Fix.** The command ends once the source has given up three copies of one range. Counting only bytes beyond the furthest earlier copy was rejected, since a large copy whose head fails would then run out of patience.

**Left.** Each attempt still fills the disk. Refusing pieces from `low` on would prevent that, but would also stop a cluster from growing by one node while its old nodes are low.

**Test.** `TestAReshardWithNoRoomForItsCopyGivesUp`.
