# A feed from now held sound calls, and hasty calls kept it from opening

Area: clients. State: fixed.

**Found by** a model tester, in [the fix of feeds from now](feed-from-now-misses-commits.md).

**How it showed.** A feed for a partition of a down shard held calls to a sound shard for 2 s. And beside reads with a timeout of 100 ms, none of ten feeds opened on a sound cluster.

**Cause.** In TypeScript, C# and Python's `AsyncClient`, every call waited for every opening feed, and failed it after a fifth of its own time, however short.

**Fix.** A feed of one partition holds only the calls whose bytes have that name. That needs no list of the fields that can name one, and errs only towards waiting. No call goes ahead of a feed in its first second. Letting reads pass was rejected, since the state that they load could be older than the feed's start.

**Test.** `test_a_call_to_another_partition_leaves_a_feed_to_open`, `test_a_hasty_call_waits_for_a_young_feed_of_its_partition`, both also in TypeScript, and the first in C#.

**Cost.** A call whose time ends within that second, before the feed is open, is `RETRYABLE` and unsent. Over ten openings in a row at 10 ms, that met 1 of 201 reads in TypeScript and 111 of 429 in Python. A feed of several partitions still holds all calls.
