# A cluster obeyed a command that was older than its level

Area: backups and archives. State: fixed.

**Seen:** by a model tester. At level 3, the `promote` of 0.7.0 exited with 0 and left the old cluster open to a thaw. Its `import` brought a guest back without telling the other shards, and an update paid again.

**Cause:** a command does much of its work itself, and an older one leaves out the steps that it does not know. Nodes only checked that it named a level at all.

**Fix:** a node refuses an operator's request, and any edit of an ID, that names a level below the one in force. It refuses those that only look too. Otherwise the old `promote` would close the archive before it met a refusal, and an old export would lack the lines that make it safe. A game's calls are not judged. Nor are orders such as `drain`, which the membership service carries out by its own rules.

**Test:** `TestWhatIsTooOldForTheClusterIsRefused` and `TestOnlyAGamesCallsMayComeFromBelowTheClustersLevel`.

**Cost:** an archiver, a standby's command or a backup job with the old program fails after `catena upgrade`, and says why. Frames of older clients take one more comparison.
