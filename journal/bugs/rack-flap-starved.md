# `rack-flap` gave up on a rebuild, on a machine that was starved of CPU

Area: tests. State: fixed.

**Found by** `rack-flap --rate 20000`: 120 nodes and 600 shards.

**How it showed.** After the rack had gone for good, one shard was still catching up at the limit of three minutes. The history, the audit and the checksums were right, and all chains were whole 2.5 minutes later. The longest waits of the flaps were 2.6 to 9.8 s.

**Cause.** The nodes run at `nice 10` on 16 cores, which they nearly fill. The full CI and the scripts of the known bugs ran beside them at the usual priority. Even before any fault the median wait was 123 ms. The other guess was that day's changes to memory and flushes on small nodes.

**Fix.** None: neither the product nor the scenario was changed. The same build, seed and rate ran again with 24 cores to itself. The calm median was 6.9 ms, the rebuild ended 22 s after the grace period, no trade failed and every check held. So the product's changes are not the cause; that the crowding is was not shown by a third run. The target of 1 s was still missed: the five flaps had longest waits of 0.80 to 1.10 s, and their returns 1.45 s. A run between these two was void, since its ports lay among the system's ephemeral ones.

**Test.** `rack-flap`.
