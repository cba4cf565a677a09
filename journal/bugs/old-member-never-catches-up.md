# A member with an old folder never caught up from a leader that it did not know

Area: failover and repair. State: fixed.

**Found by** `TestRandomFaults`, once [empty folders](dying-member-unseats-leader.md) took the same path as old ones.

**How it showed.** A member returned with a folder from before the present leader had joined. It applied nothing for as long as that one led.

**Cause.** A member unseats a leader that counts on forgotten entries by handing Raft a reply of a later term. Raft drops a reply from a member that its log does not name.

**Fix.** It uses a message that is no reply. That costs nothing.

**Test.** `TestAForgetfulMemberCatchesUpFromALeaderThatItNeverKnew`.
