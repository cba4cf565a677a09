# A long read and a cession waited for each other

Area: reads and expiry. State: fixed.

**Found by** the simulator, in about one seed of 25,000.

**How it showed.** A replica stayed stuck for good, with committed entries that it never applied.

**Cause.** A replica answers no read while the service knows of a cession that it has not applied. That also held back a long read that had begun. Its latch deferred changes, so the store could not flush, had no room, and never applied the cession. The first guess, that the read waited for the head's window, was wrong.

**Fix.** Reads that are past their confirmation end as retryable while a cession is lacking.

**Test.** `TestAReadThatHasBegunEndsWhileACessionIsLacking`. Seeds 200000814, 300015742 and 300024109 failed at 7955cc45, and settle with this change alone.
