# One dead link made a node fail all JSON writes for a shard

Area: the gateway. State: fixed.

**Found by** a model tester of the clients.

**How it showed.** The link between a node and the head of another chain dropped all packets. Writes through that node failed after 10 s for as long as that lasted, and the node stayed ready.

**Cause.** The gateway knew one way to a head, and no chain's repair covers such a link.

**Fix.** After a failed dial the gateway asks a random third node to carry the connection. It tries the direct way meanwhile, and returns to it. Failing `/readyz` would not do: one head that nobody reaches would take every node out of a load balancer.

**Cost.** A new path between servers, used from level 2 on. Calls wait about 4 s once, and then take one more hop. The status does not name the link, and polls of the change feed take no detour.

**Test.** `TestAGatewayGoesRoundADeadLinkUntilItHeals`.
