# Versions from another cluster were issued again

Area: recovery. State: fixed.

**Found by** a model tester. In both cases a guard that had seen a write of the old cluster held for another write in the new one.

| How it showed | Cause | Fix |
|---|---|---|
| A promoted standby issued the versions of its primary's lost writes, after eight rebuilds of that primary | It leapt only above its first backup, and the primary's jumps had passed that | A head leaps again whenever a replayed version comes within the least leap |
| A partition's copy in another cluster took a key from version 340 to 5 | The copy carried no version | Its step names the source's last, and the head goes on at least 2^40 above |

A whole leap for each copy would use the versions up after some hundreds of partitions. Both heads log the record of a new issuer, which 0.6.0 reads.

**Tests.** `TestAReplayStaysALeapAboveItsSource` and `TestACopyInAnotherClusterRepeatsNoVersionOfItsSource`. **Cost.** One more field in a step of level 2.
