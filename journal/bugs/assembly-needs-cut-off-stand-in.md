# A chain stayed behind a cut for the sake of entries that never committed

Area: recovery. State: fixed.

**Found by** the simulator, in seed 2095020.

**How it showed.** Cuts left two full members and a stand-in on one side, and four nodes with every committed write on the other. Two assemblies there failed, and the chain went on behind the cut, one member short.

**Cause.** The planner passed over only the full members. The stand-in beside them had logged two more entries, so the history to assemble ended with entries that nobody could fetch.

**Fix.** Every copy that is known to be cut off from the new chain is passed over. The rule that the rest must have all that may have committed is as before. My first fix looked only at the present members, and the scripted test showed a stand-in that had already left.

**Test.** `TestAnAssemblyDoesWithoutTheUncommittedEntriesOfAStandInThatIsCutOff`.
