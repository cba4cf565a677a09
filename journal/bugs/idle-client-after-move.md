# A Go client that was idle during a move never found its cluster again

Area: clients. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** After all nodes had been replaced by the manual's steps, each call ended at an old address.

**Cause.** Only calls made a client fetch the map.

**Fix.** A node tells its clients when the cluster has other nodes, and they fetch the map. A client whose last connection ends fetches it too, and connects again, with waits that grow to a minute. A periodic poll would have missed a quick move. An idle client now makes one poll and one connection each time that a node closes it, which is every 10 min. Released clients ignore the message.

**Test.** `TestAnIdleClientFollowsItsClusterToOtherNodes`.
