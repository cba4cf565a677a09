# A path that dropped only large packets stopped its chain again and again

Area: failover and repair. State: fixed.

**Found by** the model tester of the membership service.

**How it showed.** A proxy passed nothing on a connection from its first packet over 1,448 bytes on. The chain stalled for about a second, 6 to 10 times a minute, and reached epoch 29.

**Cause.** A check of a link uses only small echoes. It passed on each new stream, so the cut counted as mended and the node was let back in.

**Fix.** Every stream begins with 10 KiB of padding, which is more than a jumbo packet. On such a path nothing arrives after that, so it is an ordinary lasting cut. The tester's case now has one stall of 0.6 s.

**Cost.** 10 KiB for each new stream between nodes.

**Other ways,** which a second model thought through and did not build. The padding stays.

- Large echoes during a check need both ends to know of the check, cost more bytes, and let a stream look well between checks.
- A small segment size on all streams would get through some such paths, but not all, and cost every sound one speed.
- The kernel's probing for the packet size is a setting of the machine, and a node cannot count on it.

The padding needs no state and no answer. It shows nothing of a path that goes bad under an open stream; that stream then stops at its next large packet, and the one that replaces it has the padding.

**Test.** `TestACheckFailsOnAPathThatDropsLargePackets`.
