# A lost archive.json barred a restore

Area: backups and archives. State: fixed.

A model tester removed that file after the cluster was gone. `restore` and `--check-only` failed with "no longer the archive that this command began with".

`checkSame` went by the last entry only if the file was damaged. It now does so for a lost one too. A writer still ends if the file goes while it runs, since that may be the start of a removal.

`TestAnArchiveOutlivesItsFirstFile` shows it. Cost: while the file is lost, each check lists the index.
