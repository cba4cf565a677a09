# The feed waited on connections that a firewall had forgotten

Area: the change feed. State: fixed.

**Found by** a model tester. The next commit came after 29 s, and with TLS had not after 100 s.

**Cause.** A poll had 30 s, and the next took another dead connection from the pool.

**Fix.** A poll whose answer has not begun after 4 s ends, and the idle connections are closed. That time doubles, so a poll that waits for a node's memory still gets its turn.

**Test.** `TestAFeedLeavesAConnectionThatHasDied`, which fails without the fix.

**Cost.** A hung node makes a client connect to the others again.
