# A table that was cut short ended the node

Area: storage. State: fixed.

**Found by** the model tester of disks.

**How it showed.** An open table was cut to half. The next read ended the process with `EOF`, and the client's retry ended the next such node.

**Cause.** The log took a short read for damage, and the store for a failed disk. Each of seven places judged errors by itself.

**Fix.** Package `durable` says what an error means: no space, a lost file, or a failed disk. A short read of a table is a lost file, and costs that replica.

**Test.** `TestAnOpenTableThatIsCutShortCostsOnlyItsShard`.
