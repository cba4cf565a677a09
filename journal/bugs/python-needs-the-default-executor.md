# Python could not connect once its main thread had ended, or its executor was busy

Area: clients. State: fixed.

**Found by** two model testers.

**How it showed.** After a rolling restart every call was `RETRYABLE` for good, on a whole cluster.

**Cause.** Even numeric addresses went to `loop.getaddrinfo`, which needs the default executor. Its error also left the task that connects waiting for ever.

**Fix.** A number is not looked up, and a name gets a thread of its own. Any error in connecting ends that try, and is told to the caller.

**Test.** `test_it_connects_once_the_main_thread_has_ended`.

**Cost.** None.
