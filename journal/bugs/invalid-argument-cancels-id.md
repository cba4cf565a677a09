# An invalid update cancelled its ID for good

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** `run.spend(key, -5)` in an update with an ID ended as `INVALID` in Python and C#, and the corrected delivery was `CANCELLED`.

**Cause.** The client's own error passed through the function, and counted as its decision.

**Fix.** An `Invalid` from the function is a failure like that of a read, and leaves the ID free. A function that returns a generator, whose code would never run, is now invalid too in Python and TypeScript. It used to succeed with no effect.

**Test.** `test_an_invalid_update_leaves_its_id_free`, and its likes in C# and TypeScript.

**Cost.** None.
