# Bad JSON was applied, without its floor

Area: the gateway. State: fixed.

**Found by** the model tester of the clients.

**How it showed.** `"add": -100e, "floor": null` took a counter below zero.

**Cause.** Protobuf's decoder takes `100e`. The check for null stopped at that number, and left bad syntax to the decoder.

**Fix.** A strict parser reads every document first, and its error decides. That is one more pass over each JSON request. Numbers in strings were checked too, and are sound.

**Test.** `TestOnlyJSONIsTaken`.
