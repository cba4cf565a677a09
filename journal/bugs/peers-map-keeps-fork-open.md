# A map from a peer keeps a resumed chain open after the halt

**Open.** Found by a model tester.

**How it showed.** A move's source and all members went back to older folders while the target's nodes hung. Two rolling restarts took the old service's map past the version that the target had. The target woke and the service halted, but closed nothing. Ten seconds later both shards took writes for one key. The rebuild dropped the source's, with a warning.

**Cause,** from reading the code. A node that no leader feeds takes any map of a higher version from a peer (`agent/peers.go`). Its registration then recalls the old service's own map. `recalledBy` in `plan/forks.go` takes that for proof that the resumed chain is part of the node's history too.

**Cure to try.** Have the agent keep what it recalls of the last map that a leader gave it, and let only that clear a shard in `noteForks`. This takes a new field in the registration, at level 2. Deleting `recalledBy` is simpler, but would also close chains that both histories share. Neither has been tried.

**Test.** `TestAHaltClosesAResumedChainWhoseMapTheWitnessHasFromAPeer`, marked as expected to fail. With the witness's own map, the chain is closed. The test writes the registration itself and runs no agent, so a cure in the agent must be mirrored there.
