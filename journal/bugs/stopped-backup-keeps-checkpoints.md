# A stopped backup or export kept its heads' checkpoints for good

Area: backups and archives. State: fixed.

**Found by** the model tester of the operator's tools, as the rest of [another bug](signal-and-blocked-pipe.md).

**How it showed.** After SIGSTOP, as from Ctrl-Z, the heads kept the checkpoint of every shard that the command had not begun, and so all files that later writes replaced.

**Cause.** A head waited for the request to scan with no deadline, since a part's turn may come hours after the cut. The kernel keeps a stopped process's connections alive.

**Fix.** The command reminds each waiting head once a minute, and a head gives up after ten minutes without that. Each side does so only if the other knows the second format of backups.

**Test.** `TestAHeadGivesUpThePartOfAStoppedCommand` failed without the deadline, and `TestAPartMayWaitADayForItsTurn` without the reminders. On real processes 39 of 40 checkpoints were left after 640 s before the fix, and none after it. My first such run showed nothing, since the stopped command died of SIGHUP. An export that was read slowly for 700 s was whole.
