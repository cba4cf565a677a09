# The guide's consumers stopped for good at a long name or a restore

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** `KeepHistory` failed at every restart after a realm's restore, and `KeepOwners` after a player with a name of 120 bytes got an item. `Score` dropped a first score of 0, and `Rank` of the largest `int64` was wrong.

**Cause.** The consumers put a whole transaction into one commit, and names into keys and request IDs as they were. `Score` compared with a missing counter, and `Rank` added 1.

**Fix.** The history is written in commits of 1,000, and long names are hashed. `Score` asks whether the player has one, and `Rank` starts after the score's prefix.

**Test.** `TestGame`, in "consumers at the limits" and "leaderboard".

**Cost.** None.
