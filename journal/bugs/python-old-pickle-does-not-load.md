# A `Txn` that release 0.8.0 had pickled did not load

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** A job that waited in a queue across the upgrade raised `AttributeError`.

**Cause.** The fields of `_Whole` had changed, and a pickle names them.

**Fix.** `__setstate__` takes the old fields, with the call's ID, beginning and doubt. One without an ID needs `with_id`, like [any such copy](python-copies-pay-once.md).

**Test.** `test_the_pickles_of_a_release_load`, with bytes that 0.8.0 wrote.
