# A partition's restore doubled goods unasked

Area: backups and archives. State: fixed.

**Found by** a model tester.

**How it showed.** A sword was given to another realm, and the giver's realm went back. The command exited with 0, and there were two swords. `half-applied` then said that every commit was whole.

**Cause.** The other partitions keep their parts, and the command said so only afterwards.

**Fix.** It refuses if it would undo or bring back a part of such a commit, and names the other partitions. It checks before its lock and again under it. `--split-commits` is the operator's word. A restore now leaves its receipt in the entry that opens the partition, so the next one knows the history even if this one's list was lost. `half-applied` reads the receipts too, and counts no undone part. Undoing the other parts too was rejected: their goods may have been traded on.

**Cost.** A script that restores a partition with such commits needs the flag. `half-applied` makes the nodes read their feeds twice as often.

**Test.** `TestARestoreSplitsNoCommitUnasked`.
