# A rebuild did not store what the memos proved

Area: recovery. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** The only node that had heard of the newest chain had no copy. It was switched off, the leader changed, and an old copy was served.

**Cause.** The newest chain and the last open epoch were read from the present leader's sessions.

**Fix.** The rebuild stores both in the record, and later memos raise them.

**Test.** `TestARebuildKeepsWhatTheMemosProve`.
