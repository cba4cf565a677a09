# The escrow example stranded a trade, and could destroy gold

Area: clients. State: fixed.

**Found by** the model tester of the clients.

**How it showed.** If the buyer's stock key held bytes, the seller was paid and the last step was refused for good. The trade ID "gold" replaced and deleted the gold of a player named "escrow".

**Cause.** The first step did not check what the last one needs, and the records' keys were among the players'.

**Fix.** The first step requires that the stock is a counter with room, and that the record's key is free. Names with a slash, and the name "escrow", are refused. Another prefix would have hidden the trades that are open.

**Test.** `TestATradeThatMeetsOtherKeysChangesNothing`.
