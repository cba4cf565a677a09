# During an upgrade, sound calls were called malformed

Area: upgrades. State: fixed.

**Found by** a model tester of levels.

**How it showed.** Six calls that need level 1 went through a new node to a chain of 0.5.0. No refusal named the level.

**Cause.** Only the shard checked the level, and an old one cannot decode those calls.

**Fix.** At level 0 the Go client, which the gateway and the command use too, replaces that message with the shard's own check. It does not check before sending, since its map may be from before `catena upgrade`. A refused peek stays unknown, because it says nothing of the write.

**Cost.** None.

**Test.** `TestAnOldNodesRefusalOfANewerCallNamesTheLevel`.
