# A waiting shard accepted its loss at a restart

Area: recovery. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** A shard rightly waited for `accept-loss`. The node with the proof restarted, the shard opened on snapshots, and that node was told to drop the only good copy.

**Cause.** The proof was a report in the leader's memory, which each registration voided. The wait for reports ran from the seal, and was long over.

**Fix.** The highest reported commit is part of the record. The wait for a report runs from its node's registration, and a proof that comes during the assembly seals the shard again.

**Test.** `TestTheProofOfALossOutlastsItsNodeAndTheLeader`, and the simulator's `checkAssembly`.
