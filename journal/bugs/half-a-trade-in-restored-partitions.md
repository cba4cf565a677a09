# Partitions that were restored to one time had half of a trade

Area: backups and archives. State: fixed.

**Found by** reading the feed's times: a guest's part came 1 to 4 ms after its home's.

**How it showed.** Seven partitions were copied with `restore --partition --as` from one backup, amid trades. They had 25 packs of 24. An archive at one time gave the like, while a restore of the whole cluster to that time had the trade whole. If the guest's shard is away, the span is as long as its outage, and the missing part was answered long before.

**Cause.** The restore of a partition took only its keys, and each change by its own time. But a commit happens when its home decides it. A whole restore brings the holds and decisions along, and the new cluster settles them.

**Fix.** The command keeps the partition's holds at the time, looks for their decisions in the homes' changes since, and applies those parts. Taking the guest's later record instead was dropped unbuilt: the archive may end before it, and a credit's value there includes later credits.

So the time of such a commit is its home's, in every kind of restore. The manual had said to name the millisecond before any line of the feed, which left a guest's change in a whole restore.

**Test.** `TestPartitionsOfOneTimeHaveNoHalfOfACommit` failed before in all three of its parts.
