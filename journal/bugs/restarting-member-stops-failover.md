# A member that died after each start kept the service without a leader

Area: failover and repair. State: fixed.

**Found by** the model that checks clients' records against the promises, in a run of random faults. 0.4.0 has it too.

**How it showed.** One member of three ran for 0.3 s at a time. A node went silent, and its shard took no write for as long as that went on, in 4 of 4 runs. It needed turns shorter than the others' time-out, which one pause of theirs had stretched to 2 s.

**Cause.** A member that starts and finds no leader spends its vote on a higher term, and campaigns at once. That reset the others' timers, or unseated whom they had just elected, and it died before it could find a failure itself.

**Fix.** A member whose answers show a majority that has had a leader since its start, and has none now, goes on asking for up to 4 s before it touches its term. It then finds a leader in place, and follows it. Members that start together do not wait. The cost: a leader that restarts at once no longer takes over again at once, but waits for an election.

Rejected on paper: only holding back its campaign. Its term would still rise with each start, and unseat each new leader.

With a member missing, a start must spend its vote on a higher term even under a leader, since it may have voted there. Such a start waits for the same 4 s, unless the others need it for a majority, or [its last run followed a leader](rolling-restart-strands-service.md). So a member that dies sooner unseats nobody.

**Left open then,** and [fixed since](dying-member-unseats-leader.md): a start with an empty folder does not wait under a leader, since founders and successors start so. A folder that is lost again and again still unseats the leader each time.

**Test.** `TestAMemberThatDiesAfterEachStartLeavesTheOthersALeader` failed first, and so did the one whose name goes on with `WhileAnotherIsDown`. The finder's script now has a write after 0.2 to 0.9 s, in three rhythms. `TestStartSpendsTheVoteOfAHigherTerm` waits for those 4 s before it makes its check, which is as it was.
