# Emptied members reopen a closed chain

Area: recovery. State: fixed.

**Found by** a model tester of [the earlier fix](rebuild-picks-closed-chain.md).

**How it showed.** A halted service closed a resumed chain. The operator emptied the members, as the manual advises, and rebuilt with the other history's nodes named as stopped. The closed chain served at once, without their writes.

**Cause.** Only the service's state said that the chain was in doubt.

**Fix.** A node registers with the shards that were closed on it, and the rebuild has those wait for every stopped node. A node that has restarted forgets that, but then vouches for nothing anyway.

**Cost.** That wait, and a field in the registration at level 2.

**Test.** `TestEmptiedMembersReopenNoClosedChainWhileNodesAreStopped`.
