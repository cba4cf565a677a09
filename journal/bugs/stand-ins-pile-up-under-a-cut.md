# Stand-ins pile up on few nodes under a cut between racks

**Open.** Found by `lasting-cuts`, trial `racks`, on 8 cores at 258,000 trades/s. An earlier build had passed at 145,000.

**How it showed.** Three minutes after the grace period the chains were not whole, nor three minutes later. Joiners needed one to over four minutes each, and 20 million of 110 million trades failed. The run ended before its history and audit were checked.

**Cause,** from the logs and by reading. All eight stand-ins came from the third rack, whose four nodes got 4, 3, 1 and 0. One node so had three times its replicas, at half of the cluster's peak. `spare` takes the best of the scouts whose checks have ended, so a node whose links are known already wins over an idle one. An even share would still have doubled each node's load.

**Not tried.** Waiting briefly for a pending scout with far less load.

The joiners were also slow because they [replayed whole logs](stand-in-replays-the-whole-log.md). That is fixed, and the trial has passed since.
