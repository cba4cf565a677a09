# A reshard filled a shard that isolated a partition

Area: resharding. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `isolate` ran during a `reshard`, and said that the partition had a shard to itself. The reshard then moved others there. Both exited with 0.

**Cause.** Both planned for the same empty shard, and nothing checked the plan later.

**Fix.** A shard that isolates a partition refuses every offer. A command plans anew if its target isolates one, or if a part of its range has left the source. In the second case it used to wait until its patience ended.

**Cost.** One more question to a head while a move meets an obstacle.

**Test.** `TestAReshardLeavesAloneWhatWasIsolatedAfterItsPlan`, and `TestAShardThatIsolatesAPartitionTakesNoOtherRange`.
