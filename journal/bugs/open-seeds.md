# Twelve of a million seeds failed

Area: tests. State: fixed.

**Found by** the simulator, with `-tags faults`, in the seeds 1 to 1,000,000 after the new rules for recoveries.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 892117 | Within f, a shard asked for `accept-loss` beside a whole copy | That copy's database ended right below its trimmed table. A rule for salvages, that nothing shows the log to follow such a database, had come to cover every recovery | A copy that has both the database and the table shows it. The assembly's table then begins at the database |
| 361297, 441498 | After a rebuild, "no node that is up can assemble a copy" | Only damaged copies had the newest opening entry, which dropped the sound copy's writes in flight. The damaged could not assemble, and the sound one must not drop writes | If the farthest history has no assembler, any that has all its writes and meets the evidence is taken |
| 381200, 811908 | The rebuild was refused for good | Folders of release 0.2.0 do not store the number of shards, and no copy was left to suggest it | With no copy left and no node stopped, no key can be misplaced, so the members' number is taken |
| 353289, 587920 | The same, with copies of all shards but the last | **The check was wrong.** Those folders are just what a cluster with fewer shards leaves, and a wrong number would give wrong answers | The refusal stays, and now names the way out. See below |
| 958714 | "Not placed yet" | **The check was wrong.** The last folder of the cluster was emptied after the service's were | See below |
| 130158, 767271, 809688, 975607 | A false alarm | **The check was wrong.** A damaged member reported, and then lost its disk. The check looked at the new disk, and took it for a sound survivor. The service could not know that its writes had not committed | The check goes by the disk that the reporting run had |

The "open chain" in the five that were not placed was only the simulator's last sight of the shard.

A run beyond the contract may now end unsettled in one state, `beyondRebuild`: the service's state is lost, no folder stores the settings, and either no folder is of the cluster or the copies suggest too few shards. It is judged from the disks, not from what the service says.

No random draw was added or moved. Each trace is the same up to its fault, apart from the refusal's wording.

**Test.** `TestACopyWhoseDatabaseEndsRightBelowItsTableIsRecovered`, `TestARebuiltShardGoesOnWithoutAnOpeningThatOnlyADamagedCopyHas` and `TestARebuildNeedsNoProofOfTheNumberOfShardsIfNoCopyIsLeft`.
