# A feed in Python or C# never said that a shard was down

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** While another shard had writes, it went on yielding batches for 35 s.

**Cause.** Each page succeeded, with the other shard's transactions. Its `message`, which said what it lacked, was dropped.

**Fix.** A page with a message starts a clock, and one that has not caught up leads to the stream, which the node ends if a shard stays away. A failure after the timeout on that clock is `RETRYABLE`. The message alone would not do, since a slow page has one too.

**Test.** `test_a_feed_is_retryable_at_a_member_and_while_its_pages_lack_a_shard`, and its like in C#.

**Cost.** None.
