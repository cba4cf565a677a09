# A Python `Txn` got two IDs, between threads or processes

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** With one thread reading `txn.id` while another committed, about one reward in 130 was paid twice. A `Txn` that was sent twice to a pool of processes always was.

**Cause.** The ID was drawn when first needed, after a check with no lock. A pickle carried the lack of an ID to each copy. In Python, Go and TypeScript, setting the same name with another keep also dropped the call's doubt and its beginning.

**Fix.** Threads append their draws to a list, and the first counts. A lock could deadlock in a finalizer or after a fork. Pickling draws the ID. For a name with a keep it also fixes the call's beginning, and no copy takes an offer. A deep copy of a `Txn` without an ID is invalid, since it may be meant as a template, and so is drawing the ID after a fork. Drawing when the `Txn` is built would be simpler, but its ID would then age before it is sent. Drawing at a pickle [lost writes](python-copies-pay-once.md), and was replaced.

**Test.** `OneId` and `test_the_copies_of_a_txn_whose_id_ends_keep_one_beginning` in Python, and `TestAnotherKeepMakesNoOtherID` with its likes in the other clients.

**Cost.** A pickled `Txn` ages from when it is pickled, so one that waits in a queue can be `TOO_OLD`. An ID that is kept for good does not age.
