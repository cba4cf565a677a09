# Keys never expired on a head that reached only one member

Area: reads and expiry. State: fixed.

**Found by** a model tester of request IDs and expiry.

**How it showed.** A node restarted while it could reach only the leader of the membership service. On the shards that it headed, locks outlasted their deadlines for good, and writes with a lifetime failed. The status said whole.

**Cause.** A node lets nothing expire until it has read the clocks of most members, so that one wrong clock ends no key early. It could read them only directly.

**Fix.** The leader reads the members' clocks in its survey, twice a second, and passes on the bounds of the time that most have reached. It carries them on its monotonic time, so its own clock has one vote. A node uses them only while it lacks readings of its own. Keeping such a node out of chains would have stopped a shard whose last copy it has.

**Cost.** The readings are new fields, so the fix needs level 2.

**Test.** `TestANodeThatReachesOnlyTheLeaderCanTellTheTime` and `TestOneWrongClockIsNotPassedOn`.
