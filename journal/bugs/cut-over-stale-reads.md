# The cut-over left the old cluster answering stale reads

Area: commands and monitoring. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** After the documented steps the new cluster took a write, and the old one answered a read with the value before it.

**Cause.** The procedure let the new cluster take writes before the old one had stopped. The two clusters know nothing of each other, so no process can notice.

**Fix.** The procedure freezes the new cluster before the restore, and thaws it only once the old nodes have stopped. Until then both have the same data. Cost: writes also wait while the old nodes are stopped. An old node that an operator starts again still answers from its frozen data.

**Test.** `TestACutOverUnderLoadLosesNoTrade` follows the steps under load, and requires that the new cluster takes no write while the old one runs.
