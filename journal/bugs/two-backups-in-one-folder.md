# Two backups into one folder both succeeded

Area: backups and archives. State: fixed.

**Found by** the model tester of backups.

**How it showed.** Two commands that started together both exited with 0, and the folder could not be restored.

**Cause.** The look at the empty folder claimed nothing, files were opened with `O_TRUNC`, and a failing backup deleted the other's files.

**Fix.** A backup creates the file `unfinished` exclusively before it looks, and keeps it open. It deletes files and writes the manifest only while that file is still its own and all shard files have their sizes. `export FILE` looks for the name again just before its rename, and syncs the folder. A hard link would close that last instant too, but fails on file systems without links, and the worst case is one whole export replacing another.

**Test.** `TestAFolderHasOneBackup`.
