# A link that a firewall rejected got no detour

Area: the gateway. State: fixed.

**Found by** a model tester of the fix for dead links.

**How it showed.** A firewall rejected the connections between a node and another chain's head. The JSON writes for that shard through that node failed for as long as the rule stood.

**Cause.** The gateway took a refused connection to mean that it had reached the machine, and that the node had stopped.

**Fix.** It tries a detour once the refusals have lasted for about 0.3 s, unless the map shows the node as down.

**Cost.** A stopped node that the map still shows as up costs each gateway some connections a second to third nodes, while calls wait for it.

**Test.** `TestAGatewayGoesRoundALinkThatAFirewallRejects`.
