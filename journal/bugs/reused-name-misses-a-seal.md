# A node with a removed one's name missed a seal, and blocked `accept-loss`

Area: recovery. State: fixed.

**Found by** a model tester, who also traced the cause.

**How it showed.** A shard's machines were destroyed and removed, and new ones took their names within a second. The shard waited for one that was up, and `accept-loss` was refused until that node restarted.

**Cause.** The node's first preview had the seal and no node, since its name was still recorded as removed. With no map either, the node could not act on it, but noted the shard as delivered. Its first map was older than the preview, so that shard was left out of it, and no later change repeated the seal.

**Fix.** A preview that cannot be acted on is ignored, so the map brings the seal.

**Cost.** None.

**Test.** `TestAPreviewThatGivesNoViewHidesNothingOfTheMap`.
