# An archive that had lost a file was called restorable

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** After a file of changes or a piece was deleted, the command and its metric went on as before, and the restore failed.

**Cause.** The command looked only for the newest manifest.

**Fix.** An audit lists the newest backup's pieces, reads all entries since, lists their files, and runs the readers' proof of large values. It runs at the start, every 10 s, and at the end. If it fails, the command says why, stops the metric, and takes a full backup. It makes no gap, since a standby may have read the file already.

**Cost.** The index is read again and again, for at most a tenth of the time, so in a large archive a loss goes unnoticed for minutes. A file that is damaged and keeps its size is found only by `restore --check-only`: to find it, one process would have to read all that the nodes write.

**Test.** `TestAnArchiveThatCannotBeRestoredSaysSoAndHeals`.
