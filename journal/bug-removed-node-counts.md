# A removed node was counted in a rebuild

**Found by** the model tester of the operator's tools, as a lead.

**How it showed.** On real processes, a node that had been drained and removed, and still ran, was listed as reporting. With it, `rebuild-membership --nodes N` adds up although a node is missing. That loses writes only if no reporting folder names the missing node and it has a later chain. No such loss was produced.

**Cause.** Only the service's state knew of the removal.

**Fix.** The refusal that a removed node gets is marked, and the node stores that in its identity. It says so in each registration, and is then turned away before it can be counted.

**What is left.** A node that was off at its removal, and is first started for the rebuild, has no such mark. The other nodes' maps name it only in memory, and without its run, so they could not tell it from a new folder under the same name.

**Cost.** One optional field each in the identity, the registration and the refusal.

**Test.** `TestRebuildDoesNotCountARemovedNodeForOneThatIsMissing`.
