# One patient call kept all others at a dead node

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** While one call waited for a shard that was down, the client's node was paused. Commits to sound shards were `UNKNOWN` for over 30 s, in Python and C#.

**Cause.** The link watched only its oldest attempt, whose time had doubled to 64 s.

**Fix.** Each attempt is given up when it is overdue, and the link then takes no more. The others keep their time. Ending the whole link would put them in doubt for a node that may only be slow.

**Test.** `test_a_patient_call_keeps_no_other_at_a_silent_node`, and its like in C#.

**Cost.** None.
