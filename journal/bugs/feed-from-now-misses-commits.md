# A feed from now missed commits in three clients

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** A program called `changes("now")`, loaded its state, and then iterated. Its copy kept 100 gold while the store had 30.

**Cause.** In Python, C# and TypeScript the feed was a generator, which opened at its first step.

**Fix.** Python's `Client` opens it before it returns, as Go does. The others cannot wait there, so they open it at once in the background, and hold the client's later calls until it has its start. A call waits for at most a fifth of its time, or one shard that is down would stop them all. A feed that a call has overtaken is `RETRYABLE`. We did not turn "now" into a time, since that is only as exact as the clocks. An opening in the background alone loses the race, since it needs a new connection and the next call does not.

**Test.** `test_a_feed_from_now_has_what_commits_before_its_first_step`, and its likes in C# and TypeScript.

**Cost.** One more connection for each such feed, and the calls of that moment wait for it. What other clients commit before the first batch can still lie before the start.
