# A pickled `Txn` that waits longer than its keep is too old

Area: clients. State: not changed.

**Found by** a model tester.

**How it showed.** A `Txn` whose name had a keep of 5 s was pickled, and first committed 7 s later. It was `TooOld`, where 0.8.0 ran it.

**Cause.** A pickle dates the call, and no copy takes a shard's offer of a later beginning.

**Why it stays.** A copy cannot know whether another was paid and has been forgotten since. Dating it at its first commit pays twice when a queue delivers it again. Letting it take an offer within half an hour was considered, but an offer is safe only if no other attempt may have arrived, and it would help only short keeps. A program can pickle the `Txn` without an ID, and call `with_id` in the worker.

**Test.** `test_the_copies_of_a_txn_whose_id_ends_keep_one_beginning` and `test_a_queued_txn_begins_when_it_gets_its_id`.
