# One host's consumers of the feed kept every place

Area: security. State: fixed.

**Found by** a model tester of the limits on connections.

**How it showed.** With 512 open files, 140 long polls of one host shut another out: 20 of 20 commits got 503.

**Cause.** A full port closed only idle connections and those with streams of calls. A poll or a `Follow` counted as a call in progress.

**Fix.** Both count as streams.

**Cost.** On a full port, such a consumer can lose its connection, and must ask again with its cursor.

**Test.** `TestLongPollsLeaveAPlaceForAnotherClient`, for the port's rule. Only the finder's script covers its use by the gateway.
