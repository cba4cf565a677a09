# A joiner stayed with a source whose copy only trickled

Area: failover and repair. State: fixed.

**Found by** the model tester of the membership service.

**How it showed.** A proxy held one source's copy streams to 20 kB/s, and left its chain's links alone. A shard of 30 MB was not full after a minute, and would have taken 25. It was full 0.8 s after that source was killed. Writes went on, and nothing was lost.

**Cause.** A source was given up only for silence. Likewise a download that had one byte waited 320 s for a source that was not ready to go on.

**Not chosen.** A plain least rate. A sound source that serves 100 copies at 1 MiB/s gives each 10 kB/s, which is less than the faulty one did. Giving such a source up would start large copies over without end.

**Fix.** A copy travels in pieces, and each says how long its source held it back. The rest of the wait is the link's, and must keep up with 1 MiB/s. A copy may fall behind, or wait for its source, by as long as it has run well, since another source would need that long again. One long wait counts for only half of the least patience, so no single stall ends a copy. A source that is given up is asked for a quarter of the rate the next time.

With the proxy, the shard was full 2.7 s after the joiner began from the logs, and 14 s after it began with a snapshot. The old build was not full after 55 s in either case.

My first version passed its tests and kept a trickling snapshot on real processes. Go reads a chunk of an answer whole, so each read ended as a silence, which did not count. The tests now slow the connection, and not the handler.

**Cost.** Eight bytes for each piece. Where every link is under 0.5 MiB/s, a copy starts over a few times before it ends. A source whose own disk trickles counts as holding the copy back, and is left to the detector of slow disks.

**Tests.** `TestASourceThatOnlyTricklesIsGivenUp`, `TestASnapshotThatOnlyTricklesIsGivenUp`, `TestEntriesArriveOverASlowLinkIfTheReceiverComesBack`, `TestASnapshotThatHasJustBegunDoesNotWaitLongForItsSource`, and `bulk/pieces_test.go` for what must not be given up.
