# A short chain stayed behind a cut that one node bridged

Area: failover and repair. State: fixed.

**Found by** the simulator, in seed 1087569.

**How it showed.** Cuts that came one after another left a chain on the two nodes that were cut off. One of them still reached a third node, and that one reached two more. The chain stayed at two members for as long as the cuts lasted.

**Cause.** The planner looked only for whole chains that have a present member. The way to the other side takes two steps, of which the first is no longer than the chain that it replaces.

**Fix.** A short chain whose members are all full takes that first step, if checks have shown that the newcomer reaches a member and enough nodes for a whole chain. The choice of sides takes the second.

**Cost.** The chain has one full copy while the newcomer copies, and again while the others do. New writes are on as many disks as before.

**Test.** `TestAShortChainCrossesACutByTheOneNodeThatReachesBothSides`.
