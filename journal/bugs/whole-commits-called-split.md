# `half-applied` called whole commits split

Area: request IDs. State: fixed.

**Found by** a model tester, before any release had the command. An operator who repaired those commits would have doubled gold.

The command counted the parts since a time. A guest's part can come any time after the home's: after an outage, or in a cluster restored from a backup that had only its hold. It then stood alone. Two uses of one ID with different partitions were also counted together.

A guest's part now says how long ago its call reached the home, and the command goes by that. A hold that a restore has brought counts as older than any time. Reading back further for each lone part would have read all that the shards keep after every real loss, and found nothing in a restored cluster.
