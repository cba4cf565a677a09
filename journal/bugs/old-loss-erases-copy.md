# Copies that release 0.2.0 left out were erased after the upgrade

Area: upgrades. State: fixed with a limit.

**Found by** a model tester. [An earlier fix](old-destroyed-raises-no-alarm.md) had said that no trace was left.

**How it showed.** Under 0.2.0 a chain's three nodes went dark, and `accept-loss` let the shard go on empty. After the upgrade they returned, and were told to drop the only record of three acknowledged writes.

**Cause.** That release recorded no rift. The trace is in the shard's table: a seal takes a number, so the epochs skip one there.

**Fix.** An upgrade from a record of format 1 restarts every node, so every shard is recovered. That recovery now takes its rifts from the table, as after a rebuild. A node that only missed the upgrade still rejoins. This replaces the mark on destroyed nodes.

If 0.5.0 made that upgrade, no recovery need follow. A node's record still shows that it last ran a release before 0.4.0, and its copies are then kept as too old to compare.

**Cost.** A head that failed with writes in flight, and stayed away through a later recovery and the upgrade, needs a `discard`.

**What is left.** Such a copy, in a cluster that 0.5.0 upgraded, if its node has since registered with another folder.

**Test.** `TestACopyThatAnOldReleaseLeftOutIsKept` fails without either part. `TestANodeThatOnlyMissedAnUpgradeRejoins` guards against false alarms.
