# A wait let a rolling restart go on beside a stalled node

Area: commands and monitoring. State: fixed.

**Found by** a model tester of the default settings.

**How it showed.** Among 50 nodes, one had lost its places for being slow, and then its disk stalled. `catena wait` exited with 0, and the next stop left a shard with one full copy.

**Cause.** The wait excused one such node in 50. A node outside all chains writes nothing, so nothing showed the stall. With a sound disk, too, the shard is left with one full member.

**Fix.** The wait excuses no node, unless it is given `--no-whole`.

**Cost.** A rolling restart waits for each slow node to return or be replaced. Among hundreds of noisy machines it may time out.

**Test.** `TestAWaitExcusesNoNodeUnlessItIsToldTo`.

**Later.** At such sizes it always timed out, so it now also ends after 30 s if each shard has been whole since it began ([why](../large-failover.md#the-commands)). A node that is benched from the start, as here, still holds it up.
That passed a node which became slow after the wait began, and [was taken out again](wait-passes-unsafe-stop.md).
