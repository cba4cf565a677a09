# Setting the feed undid other settings, and dropped the kept parts

Area: the change feed. State: fixed.

**Found by** a model tester, and the late step by a model's review. `feed --keep 8h` cut `--size` back to 8 GiB. Turning the feed on hid a split commit from `half-applied`. A late `--off` would have dropped a feed that had been turned on again.

**Cause.** The command sent all settings with no condition, and one floor served both the parts and the whole feed.

**Fix.** The command reads each shard's settings, changes those that it was given, and names the entry at which it read. The head refuses if it has logged other settings since, or is not the head of that entry. A counter in the meta would do the same, but only from level 2 on. At level 2, the meta notes where the feed began, and earlier parts stay below that for their 72 hours.

**Tests.** `TestOneSettingOfTheFeedLeavesTheOtherAlone`, `TestALateOrRepeatedChangeOfTheFeedDoesNothing`, `TestTurningTheFeedOnKeepsTheParts`. The first also starts at the time that the command prints, which was rounded down to a second that the feed lacked.

**Cost.** Two more empty entries in each shard for a change. The command of 0.6.0 can no longer change the feed. The meta has field 15. While earlier parts stay, so do later records, up to 1 GiB in all.
