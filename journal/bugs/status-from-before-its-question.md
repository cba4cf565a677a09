# Status could describe the time before its question

Area: commands and monitoring. State: fixed.

**Found by** reading, of two special cases that had mended "dead nodes are shown as up".

**How it showed.** Not on real processes. A command that had just learnt that there is no quorum could still be given the overview of a second before, which said that all was well.

**Cause.** A server's cached overview was renewed for a command only if that overview itself had no quorum, and its age was counted from its end.

**Fix.** One rule replaces those cases: a command gets an overview whose questions began after its own. Cost: `catena status` waits up to a second if the same server was asked just before. The note that the nodes could not be asked stays, since it is then the truth.

**Test.** `TestACommandGetsNoOverviewFromBeforeItsQuestion`.
