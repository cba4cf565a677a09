# Resuming a scan or a guard used up its slice

Area: reads and expiry. State: fixed.

**Found by** the model testers of the clients and of transactions.

**How it showed.** Scans and guards ran into their deadlines on an idle cluster: after a clear and a refill, before a large value that had been stored again, and beside an import with 32,768 uncommitted changes.

**Cause.** A run was charged for finding its place again: rows that it stepped over, the next row on the disk, and a search of all uncommitted changes. Once that was a slice, each run ended after one key.

**Fix.** A run goes on until it has done as much new work as its set-up took, whatever the set-up was, so all runs take at most twice the call's own work. A page also remembers the rows before the start, and the uncommitted changes are searched once in a run and not for each guard. Cost: a run after a large set-up takes up to twice as long.

**Test.** `TestTheWorkOfScansAndGuardsFollowsTheirRows`, on seeded mixes of those cases.
