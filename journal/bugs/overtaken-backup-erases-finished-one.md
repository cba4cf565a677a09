# A backup that was taken over deleted its successor's pieces

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** One save of a draft stalled for 15 s. A second command took over, finished and exited with 0. The first then deleted every piece.

**Cause.** Its late save made it the owner again. It found its cut gone, started over, and swept the folder.

**Fix.** No deletion rests on ownership. A cut has a file that is created once, and says whether it is kept or dropped. A manifest needs the first, and deleting that cut's pieces needs the second and no manifest. Only the command that has created the manifest sweeps anything else.

**Cost.** One more small file. Pieces of failed jobs stay until the backup is finished.

**Test.** `TestABackupThatWasTakenOverDeletesNothingOfItsSuccessors`.
