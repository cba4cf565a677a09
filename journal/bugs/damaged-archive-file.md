# One damaged file barred a whole archive

Area: backups and archives. State: fixed.

**Found by** reading, and listed as open.

**How it showed.** With `archive.json` damaged or lost, no command opened the archive. One changed letter of its ID made it another archive to its standby.

**Cause.** Only that file had the ID, and it has no checksum.

**Fix.** Each entry repeats it, and the last entry's word counts. Whoever adds an entry writes the file anew. A running command still ends if the file vanishes, since that is how a removal begins.

**Test.** `TestAnArchiveOutlivesItsFirstFile`.

**Cost.** Under 100 bytes in each entry, which 0.6.0 ignores, and two listings as a command starts. It does not help if 0.6.0 wrote the last entry, or if the damage reads as a later format.
