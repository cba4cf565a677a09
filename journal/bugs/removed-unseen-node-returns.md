# A node that was off at a rebuild, and was then removed, came back

Area: recovery. State: fixed.

**Found by** the model tester of the rebuild's fixes.

**How it showed.** On real processes, a node was named with `--stopped` in a rebuild, declared destroyed and removed. If it had been drained, the next rebuild counted it, and refused the true `--nodes`. If a new machine had joined under its name, it took the name back at that machine's next restart.

**Cause.** A removed folder is known by its last run, and a rebuild has no run of an absent node. Any folder with copies was taken for it instead. A drained folder has none, and the rule had to be dropped as soon as a new node used the name.

**Fix.** The node was never seen in this generation, so its folder joined the cluster in an earlier one, and any namesake joins in this one or later. A folder now stores the generation of its first binding. The removal records, in place of a run, an ID that stands for all folders from before the generation. It travels and is kept like any other removed run, so the rule about copies is gone. Removals that release 0.4.0 recorded without a run get that ID as the state is read.

| Option | Why not |
|---|---|
| Keep the first run of the namesake, and refuse folders that lack it | A folder forgets its runs when its log is damaged, and would then be refused for good |
| Go by the folder's present generation | A removed node stores the new one before it is refused |
| Go by the removals that the folder itself has stored | A new node can crash between its first map and that write |

**Cost.** An optional field in the identity and in the registration. A node without copies that was removed in this way now needs an empty folder to return, as the manual always said.

**Test.** `TestANodeThatWasRemovedUnseenStaysOut` failed before. Also `TestAFolderKeepsTheGenerationInWhichItJoined`, and both forms of the tester's script.
