# Repeated votes jammed the links between two chains

Area: several partitions. State: fixed.

**Found by** a model tester. Over links of 100 Mbit/s, six callers read a save of 4 MB in a guest. For 192 MB that were read, 1,600 MB crossed the links. About ten of 48 reads failed, and small trades waited for 5 s.

**Cause.** The home repeated its small Prepare every 100 ms, and the guest answered each with the whole reply.

**Fix.** A long reply is sent once. Later votes are short and follow it on the same link, so the home asks anew only if it was lost. One read in 48 then still timed out: the guest turned it away for want of room, and each retry came as the youngest. Such a Prepare now waits, and keeps its age.

My first fix kept the guest silent for as long as all its replies might take. `TestLargeHoldsOfAHomeThatIsDownLeaveRoomForOthers` showed that holds then outlasted an outage by seconds.

A second tester found the same for values that move into a guest, in the Commit. That has no short form, so a head repeats its long ones no faster than 4 MB/s in all, and each ever more slowly. A lost one can wait for 1.5 s, or for 5 s behind many others. At first I counted all that had been sent, so on a fast link every loss cost those 5 s, as a third tester showed. Now only the unconfirmed ones count (`TestConfirmedCommitsDoNotDelayTheRepeatOfALostOne`).

**Tests.** `TestLongCommitsAreRepeatedNoFasterThanASlowLinkCarriesThem`, `TestALongReplyIsSentOnceForEachAttempt` and `TestALargePartKeepsItsAgeWhileOlderOnesHaveTheRoom`. All fail without the fix.

**Cost.** A guest runs its part again if a long reply is lost. One on an `exhausted` disk has no hold to remember it by, and still answers each Prepare in full.
