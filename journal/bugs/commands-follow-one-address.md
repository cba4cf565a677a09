# Backup and restore died with the node that they were given

Area: backups and archives. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** With the manual's `--cluster node1:7400`, both failed with "connection refused" when node1 died, although the shard had a new head within 100 ms.

**Cause.** The operator's client asked only the given addresses for a newer status.

**Fix.** That client remembers the members and three nodes from each current status, or from its first if the service has no leader (the next tester found that missing), and asks them too, pinned to the cluster's ID. So `drain`, `wait`, `freeze` and `thaw` gain as well. `verify` made a new client for each status, as the next tester found, and now keeps one. A new command still needs an address that answers.

**Test.** `TestAClientOutlivesTheAddressThatItWasGiven` and `TestVerifyOutlivesTheNodeThatItWasGiven`, which failed before the fix.
