# `catena wait` passed a member whose disk had hung

Area: commands and monitoring. State: fixed with a limit.

**Found by** a model tester, as a suspicion. Its script held, since it made the members write. Without that step the bug showed.

**How it showed.** A follower's disk hung in a calm cluster. After 15 s the status called it up, and the wait succeeded. After the stop of another member and the loss of one node, 9 of 12 partitions took no write.

**Cause.** A member notices a hung disk only when it writes, and a calm cluster's members wrote nothing.

**Fix.** The leader of an idle group logs an empty entry every 5 s.

**Rejected.** A trial file in each member's folder needs rules of its own for full disks and for empty folders.

**Cost.** One sync on each member every 5 s. **Left.** A disk that has hung in the last 12 s may not show yet.

**Test.** `TestAHungDiskShowsInAnIdleGroup`.
