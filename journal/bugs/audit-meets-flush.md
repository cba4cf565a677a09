# An audit could condemn a sound database

Area: storage. State: fixed.

**Found by** the model tester of disks, by reading. It was never shown on real processes.

**How it showed.** In a test that held a flush in its sync of the manifest, the audit returned "file unknown to the objstorage provider" as proof of damage.

**Cause.** After a damaged checkpoint, the audit opens the live folder, and counts an error if the database's tables are the same before and after. Pebble lists the folder and then reads the manifest. A flush that came between the two was in the manifest, but not yet among the tables in use.

**Fix.** The opening must fail twice with the same tables. The second listing has the files of the one change that can be under way.

**Test.** `TestAnAuditThatMeetsAFlushCondemnsNoDatabase`.
