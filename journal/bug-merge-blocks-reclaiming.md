# On a filled disk, deleting everything freed nothing

**Found by** the model tester of the core.

**How it showed.** Three nodes took 420 MB in values of 2 kB, and four small flushes. Another program filled their disks, and every key was deleted. Writes were still refused after 130 s. Release 0.4.0 does the same.

**Cause.** Pebble takes its own merge of level 0 before an ordered compaction. That one has only the oldest layers, lacks the tombstones, finds no space and is picked again. `gate.due` lets it run while space is being reclaimed, and the order waits behind it.

**Fix.** None yet, and none was tried: the helper that was to fix it could begin only after the last change to the product. An idea is to let Pebble pick no merge of its own while an order stands after space has run out.

**Test.** `TestDeletesFreeSpaceBehindAMergeThatDoesNotFit` is marked as a known bug, and showed it in 20 of 20 runs. The lead's three tries with the fault switches' small disk did not show it: either the deletes freed their space, or they were refused because the reserve was gone, which is another state. The finder used a tmpfs for each node.
