# One export replaced another

Area: backups and archives. State: fixed.

**Cause.** The command looked for the name, and then renamed its file to it.

**Fix.** It links the file, which fails if the name exists. `RENAME_NOREPLACE` would work on FAT, but not on NFS, where exports are more likely to go. Creating the name first would leave an empty file after a crash, which imports as a complete export.
