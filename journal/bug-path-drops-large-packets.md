# A path that dropped only large packets stopped its chain again and again

**Found by** the model tester of the membership service.

**How it showed.** A proxy passed nothing on a connection from its first packet over 1,448 bytes on. The chain stalled for about a second, 6 to 10 times a minute, and reached epoch 29.

**Cause.** A check of a link uses only small echoes. It passed on each new stream, so the cut counted as mended and the node was let back in.

**Fix.** Every stream begins with 10 KiB of padding, which is more than a jumbo packet. On such a path nothing arrives after that, so it is an ordinary lasting cut. The tester's case now has one stall of 0.6 s.

**Cost.** 10 KiB for each new stream between nodes.

**Test.** `TestACheckFailsOnAPathThatDropsLargePackets`.
