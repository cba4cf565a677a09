# In an upgrade, a node keeps the copies of chains that it has left

Area: upgrades. State: not changed.

**Found by** a model tester. One node of a cluster of 0.6.0 was upgraded and drained. Its databases stayed, and the status said that they waited for chains which were whole already.

**Cause.** A node [erases a copy only once a full member has answered it](late-order-erases-last-copy.md), and 0.6.0 answers no question from outside its chain. For the same reason `discard` is refused there.

**Not changed.** Erasing without the answer brings back a loss of the last copy, which is worse than space that stays taken until one member of each chain is upgraded. The status now names that cause.
