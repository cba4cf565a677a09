# The store's model test waited for ever for memory that it held itself

Area: tests. State: fixed.

**Found by** the full CI.

**How it showed.** The store's package ran into its limit of 40 minutes. Only the end of the dump was kept, so the test was not named. The first guess was a new test of full disks, whose loop has no deadline. The goroutines' numbers pointed at `TestAgainstModel`, which then hung in 2 of 7 runs of the package on crowded cores.

**Cause.** The test plays the owner of two replicas that share the least budget. While one could not apply an entry, it collected the parked calls of that one alone. In both dumps the other had calls that were ready, and that pinned a flushed generation: 299,000 and 302,000 bytes of changes, where no entry is admitted above 286,720. A node's owner collects those calls after every wake, whatever its state (`pollStore`), so no node waits like this. The test had got by until open databases were charged more, which left its tables smaller. Its wait had a limit only for each wake, and it woke itself.

**Fix.** The test collects both replicas' calls while it waits. Its seeds, draws, budget and checks are as they were. The limit of `until` is now for the whole wait, so such a loop fails after a minute, under its test's name.

**Test.** The same test. Before, two loops of it each got stuck within a minute; afterwards they passed over 100 times.
