# Holds with large values take a small node far past its memory

Area: memory and overload. State: open.

**Found by** a model tester of the core.

**How it showed.** 40 callers each renewed 15 saves of 390 kB in guests, with commits of 400 bytes. A node of 128 MiB took 316 to 458, and half or more of the calls ended as unknown. `MoveTo` between partitions does the same.

**Cause.** A hold has the whole value, and no account counts it. Each shard admits a large hold while the older ones take under 8 MiB, whatever the node's memory and its number of shards. The unknown outcomes probably come from the home, whose patience goes by the request's size: it frees large holds, and has them logged anew.

**Tried.** I let a large hold wait for nearly any older one, which is the least share that a shard can have. The peak fell from 397 MiB to 138 to 142 in three runs. But three quarters or more of the calls still ended as unknown. A part that finds no room is dropped, and comes again only after 100 ms, so a busy guest would take few large trades even on a node with memory to spare. An even load of smaller saves lost 8% in one run. Holds under 32 KiB stayed bounded only by the constant. I left it out.

**What a cure needs.** A count of the holds of the whole node, with parts that wait in line for it by age, and a home that waits for them. A settlement must never wait for that memory. A renewal could also leave the value out of its hold, which takes a new record.

**Test.** `TestTheHoldsOfRenewedSavesStayWithinTheMemory` is marked as a known bug.
