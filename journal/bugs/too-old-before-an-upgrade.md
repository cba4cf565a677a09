# An ID that release 0.4.0 called too old ran after a cut-over

Area: upgrades. State: fixed.

**How it showed.** Release 0.4.0 answered by its clock and kept no record. After an upgrade, and a restore into a cluster with a longer window, a late attempt gave a player a grant twice. [An earlier entry](too-old-during-freeze.md) had given this up, since no evidence survives. That was wrong: the old window itself bounds what can have been answered.

**Cause.** A backup carried only the edge, which stands still on a shard that accepts no expiring ID.

**Fix.** Each head adds its window, and the time a window ago, to its part of a cut. A restore into a longer window begins with that edge.

Moving the live edge at a freeze would let wrong clocks harm a running cluster, and raising the edge in every backup would end the replay of recorded IDs after a long freeze. Now that happens only if the window grows too, and only to IDs that were past the old one.

The manifest's checksum is of its decoded fields, so release 0.5.0 would take a new field under it for damage. The new one has its own. Backups made by earlier releases do not say what their window was, and keep the limit that the changelog gives for them.

The first version gave no time at all if the head had not heard the members' clocks yet, as in a cluster that has just started.

**Test.** `TestALongerWindowRunsNoIDThatWasPastTheOldOne`.
