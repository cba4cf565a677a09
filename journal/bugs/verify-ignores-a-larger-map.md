# `verify` gave up on a shard after a split

Area: commands and monitoring. State: fixed.

**Found by** the promise checker's mixed run.

**How it showed.** A shard split while the command ran, and another got a new head. The command kept asking the old one, and exited with 1.

**Cause.** It took a new status only if that had as many shards as its first.

**Fix.** It takes one with more shards too. It still compares only the shards that existed when it began.

**Test.** `TestVerifyFindsANewHeadAfterAShardWasAdded`.

**Cost.** None.
