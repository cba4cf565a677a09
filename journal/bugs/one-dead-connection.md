# One dead TCP connection stopped a shard until the kernel gave it up

Area: failover and repair. State: fixed.

**Found by** the model tester of the chains.

**How it showed.** With no spare node, the packets of one stream vanished. The shard took no call, although any new connection worked.

**Cause.** Each direction has its own connection. The node that heard nothing made its own, healthy stream anew, and the sender of the dead one saw nothing wrong.

**Fix.** Each echo says how long its sender has heard nothing of the receiver, which dials again after a second of that. The first test passed without the fix, twice: its quick ticks let the peer's own stream lapse, which made both ends dial.

**Test.** `TestTheSenderOfADeadStreamDialsAgain`.
