# A URL was taken for a path

Area: commands and monitoring. State: fixed.

**Seen.** `backup s3://backups/friday` exited with 0, and wrote a local folder named `s3:`. `backup -` wrote one named `-`.

**Fix.** One check covers every flag and argument that names a file. It looks for `name:/`, since a bare colon is common in a folder that is named by its time.
