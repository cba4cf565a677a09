# An operator's call died with the node that it was given

Area: commands and monitoring. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** `drain` waited at a node while the service had no leader. The node died, and the command exited with "EOF".

**Cause.** The client [learns other addresses](commands-follow-one-address.md) only from a status, and these commands began with their call.

**Fix.** A command's call asks for the status first. Cost: one more request, and twice the wait for an address that is silent. The same tester found that the manual's `--peers` for a new member gave an even number, which is refused, when two of five were gone. It now says to swap one address.

**Test.** `TestAFirstCallGoesOnThroughOthers`, which failed before the fix.

`TestCallMovesOnAfterAFailureButNotAfterARefusal` relied on the order of the addresses, which a client that knows its cluster does not keep. It now uses a client that does.
