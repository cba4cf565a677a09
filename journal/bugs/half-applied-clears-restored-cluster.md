# `half-applied` cleared commits from before a restore

Area: request IDs. State: fixed.

**Found by** a model tester. A restored cluster lost a shard, which split a commit from before the backup. `half-applied --since 1h` said that every commit has all its parts.

**Cause.** A restore brings no parts, and with the feed off no floor said so.

**Fix.** From level 2, the end of a restore raises the floor of the time. The command then warns, and exits with 9.

**Test.** `TestAPartThatARestoreFinishesIsNoHalf`. It costs a few bytes of meta.
