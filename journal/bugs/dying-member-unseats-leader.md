# A member that kept dying still unseated each leader, in two cases

Area: failover and repair. State: fixed.

**Found by** the authors of [two](restarting-member-stops-failover.md) [earlier](rolling-restart-strands-service.md) fixes, who left marked tests.

**How it showed.** No leader lasted beside a member that died soon after each start, if its folder was empty each time, or if another member was down.

**Cause.** A start that needs a new term waits for 4 s first, and both cases were exempt. Founders and successors start empty. And with a member down, a start that waited lost the leader's word if one more stopped.

**Fix.** Both exemptions are gone. A verdict is about the member's earlier runs, so it keeps one while it waits, and starts at once if the others come to need it. An empty folder follows a leader in place, as any old one does. If that leader counts on forgotten entries, the member ignores it until it has run for 4 s, and unseats it only then. It votes meanwhile.

**Wrong at first.** The waiting member still asked for votes now and then. The leader took the gaps for delays, and needed 4 s for an election once it had lost its other follower.

**Cost.** A member that returns with an empty or old folder, or while another is down, is ready up to 4 s later. The status says so.

**Test.** `TestAMemberThatStartsEmptyAgainAndAgainLeavesTheOthersALeader`, `TestAMemberThatDiesAfterEachElectionLeavesTheOthersALeaderWhileAnotherIsDown` and `TestAMemberThatSparesItsLeaderStillMakesAMajority`.
