# After one run as root, a verify ended all nodes

Area: storage. State: fixed.

**Cause.** With `fs.protected_hardlinks`, a user may not link to a file that it can only read. Any error of a checkpoint but want of space or damage counted as a failed disk.

**Fix.** Such an error costs only the command that asked, unless a sync failed. A disk that has really failed stops the node through its log. That alone would leave nodes that look well and can give no backup and no repair, so a start also refuses tables and log files that it may not write, and names one.

**Tests.** `TestACheckpointThatMayNotLinkCostsOnlyItsCaller`, `TestAStartRefusesFilesThatItCannotWrite`.
