# Python hung in a finalizer, at exit and after a fork

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** A `__del__` that closed a client stopped every call of the process. A script with a half-read generator never exited. A forked child got no answer, and stalled its parent's calls.

**Cause.** `Client` waited without a limit for its loop's thread, also in that thread and after Python had stopped it. A child shares gRPC's state with its parent.

**Fix.** `close` does not wait in those places, and elsewhere for at most 5 s. Other calls raise `RuntimeError` there, as do all calls in the child of a process that has made a channel.

**Test.** `test_process.py`.

**Cost.** None.
