# A variable made `catena scan` show half a trade

Area: commands and monitoring. State: fixed.

**Found by** the model tester of clients.

**How it showed.** With `CATENA_CONSISTENT=false`, scans had a snapshot for each page and said nothing of it.

**Cause.** Every flag has a variable unless it opts out. `scan --consistent`, `drain --no-wait` and `status --all` had not.

**Fix.** They do. A test lists the few flags that may have a variable, so a new one cannot slip through.

**Cost.** None.

**Test.** `TestNoVariableChangesWhatACommandMeans`.
