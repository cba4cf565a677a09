# A small disk that had filled up had no free space left

Area: disk space. State: fixed.

**Seen:** once in the full checks, `disk-full` found two disks of 128 MiB at 99%. Nothing was lost.

**Cause:** a sixth of the disk could be backing for changes that had been flushed, since its surplus lasted 15 s. Release 0.5.0 reached 95% so.
My first guess was [parcels](../saves-ahead.md). They did pass the window of a disk that is short of room, and took space for calls that were then refused. But without them one run of four still reached 99%.

**Fix:** a full disk frees the surplus at once, and no parcel goes to a chain with such a disk. Six runs then ended at 74 to 84%.

**Tests:** `TestAFullDiskKeepsOnlyTheBackingThatItNeeds`, `TestNothingIsSentAheadToADiskThatIsShortOfRoom`.
