# A restore stored omitted values as empty ones

Area: backups and archives. State: fixed.

**Found by** two model testers, in release 0.6.0.

**How it showed.** The archive's command was away while a range moved. A restore then exited with 0, and 158 of 401 values were empty. `restore --partition` emptied the live ones too.

**Cause.** The feed leaves out a large value that it has dropped. The archive assumed that a later record replaces each one, and ended the blur there. After a move none did, and no reader looked.

**Fix.** All readers share one `proof`. It remembers each key whose last write lacks its bytes, and fails if any is left at the wanted time. A restore and `--check-only` run it before they load anything, a standby before each round, and a partition's restore before it closes the partition. A standby that 0.6.0 has filled is proved from the oldest full backup on. Times after the key was written again can be restored.

**Cost.** A restore reads the index twice. The command itself reads the changes of a blur, and keeps the names of the keys that lack a value in memory.

**Tests.** `TestNoReaderOfAnArchiveTakesAnOmittedValueForAnEmptyOne` and `TestAnArchiveOfRelease060RestoresUpToItsHarm`.
