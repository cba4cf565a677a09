# `promote` opened a standby without the last writes

Area: backups and archives. State: fixed.

**Found by** a model tester. The archiver died, the cluster took ten writes, and it was frozen and retired. `promote` exited with 0, with no warning and none of the ten. With a cluster that did not answer, or an entry of 0.6.0, it only warned. `--without-archive` checked nothing.

**Cause.** The command refused what it saw to be wrong, and took all that it could not see for good news.

**Fix.** One rule, in `allow`. Every check returns proof or a doubt, and any doubt needs `--accept-loss`. A cluster that is seen to take writes is refused even then. Another promoted standby is now a doubt too, since its writes are in no entry, and so is a replay that ends short of the proved time. A second tester had shown that, after an interrupted `--without-archive`.

**Not built.** An entry that says "frozen, and all archived" would let the old cluster be stopped first. It proves nothing: a thaw cannot reach the archive to take it back. `retire` does not check the archive either. It does not know the target, an archive that was given up would block it, and it destroys nothing: the folders keep the writes, and `promote` now refuses.

**Test.** `TestAPromotionWithoutProofNeedsTheOperatorsWord`, `TestAPromotionThatWasBegunWithoutTheArchiveProvesNothingWithIt`.

**Cost.** A script that promotes after a disaster, or with `--without-archive`, must add the flag.
