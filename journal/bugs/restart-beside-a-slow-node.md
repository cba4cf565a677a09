# A rack's restart beside a slow node started needless snapshots

Area: failover and repair. State: fixed.

**Found by** the upgrade on 120 machines, where some shards stood for 4 s and 9,055 calls were shed. Release 0.5.0 has the same rule.

**Cause.** The service had put three nodes of other racks out for syncs of 12 to 15 ms, between 5 s and 1 s before the rack stopped. That left 37 chains with one full copy. Each called its slow node back, which lacked only seconds of log. But each also had its stand-in fetch a snapshot. So twelve nodes sent 60 to 110 MB/s, against a usual 20, while they alone carried those chains' calls.

Two of them had a third of their CPU stolen, and turned away 14,000 calls. They kept sending at that rate for 3 to 4 s after the copies had been called off. That fits [the storm of resends](resends-feed-their-own-queue.md), but the logs cannot show it.

The first guess was that the busiest node had been given too many stand-ins. It had six, and the mean was five.

**Fix.** A stand-in copies nothing while a former member is catching up, for at most 5 s. Until then that member's database and the stand-in's log are a second copy between them. The service decides this, so the manual now has the members upgraded first, and `catena wait` before the first stop too.

Waiting alone leaves a race: the last node was put out under a second before the stop. A stopping node could stay until its chains have two other copies, but one of 0.5.0 goes after 2 s whatever it is told.

**Result.** On eight nodes of 0.5.0, one was paused for 0.8 s, and 0.4 s later another rack restarted. In three runs each, in turn, stand-ins copied in all 11 chains that had lost both, and with the new members in none of 11. That cluster was too small for the copies to hold anything up.

**Test.** `TestALastCopySendsNoSnapshotWhileANodeLacksOnlySomeLog`.
