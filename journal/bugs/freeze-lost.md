# `accept-loss` thawed a frozen shard

Area: recovery. State: fixed with a limit.

**Found by** a model tester.

**How it showed.** A frozen shard lost all its disks. After `accept-loss` it took writes, while status said `last_frozen`. From a copy that ended with an earlier thaw, the service forgot the freeze too.

**Cause.** [The service remembered the freeze](restore-loses-freeze.md), but only a restore looked. It also believed any head, since it could not tell an older switch from a newer one.

**Fix.** The service keeps the count of freezes and thaws beside the last one, and ignores a lower count. A head whose data has fewer commits the missing number in the step in which it begins to lead. They are freezes if the service or the data says frozen.

| Option | Why not |
|---|---|
| `accept-loss` freezes the shard afterwards | A write can come first, and a shard also goes on from older copies with no command |
| The head refuses writes while the map says frozen | A thaw would then need the service |
| One entry that sets the count | Release 0.5.0 would ignore it, and its replicas would differ. An entry for each lost switch is some 60 bytes |
| Repeat a lost thaw too | A head of 0.5.0 restores no count, so a newer freeze can have a lower one. A shard that is frozen in vain shows in status |

**What is left.** A freeze that no member of the service has heard of, or that a rebuild [finds in no map](rebuild-ignores-maps.md).

**Test.** `TestAFreezeOutlastsTheLossOfItsEntry` fails without the fix.
