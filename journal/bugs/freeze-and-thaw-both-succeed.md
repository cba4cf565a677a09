# A freeze and a thaw both succeeded, and half a cluster was frozen

Area: commands and monitoring. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** Run at once, both exited with 0, and only some shards took writes.

**Cause.** Each shard ordered the two by itself.

**Fix.** Once a command has switched all shards, it reads them all again, and fails if one has changed. If the shards end up mixed, the command that finished switching last sees that.

**Cost.** One more empty entry on each shard.

**Test.** `TestAFreezeAndAThawThatBothSucceedLeaveAllShardsAlike`.
