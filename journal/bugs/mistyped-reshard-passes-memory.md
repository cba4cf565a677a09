# A mistyped reshard left the nodes over their memory for good

Area: resharding. State: fixed.

**Found by** a model tester of resharding.

**How it showed.** After `reshard 2000` on three nodes, interrupted at once, idle nodes used 440 MiB of 256.

**Cause.** All shards are added first, none can be removed, and only 16,384 bounded them.

**Fix.** A node's activity has its budget. The commands and the splitter refuse to pass the manual's 100 replicas for each 128 MiB. They reckon with even shares, so a node that is alone in its rack can still get more.

**Cost.** One optional JSON field, which release 0.6.0 ignores and does not send. Its nodes are not checked.

**Test.** `TestAReshardAddsNoShardsThatTheMemoryCannotHold`.
