# One failed request redid a replay's round

Area: backups and archives. State: fixed.

**Found by** a model tester.

**How it showed.** With 1 GET in 50 failing, a standby did not end its first round in 90 s and 6,400 requests.

**Cause.** A job asked once for each section, and its failure began the round again.

**Fix.** A job tries each section again for 2 s. The same case took 6 s and 819 requests.

**Test.** `TestAReplayAsksAgainOnlyForTheSectionThatHasFailed`.

**Cost.** A store that stays down is reported about 2 s later.
