# Finding the tests that fail now and then

One rare failure blocks a release, and the suite is too slow to repeat often. So I made the races likely, in builds that were never committed, and ran each test in a process of its own.

| Disturbance | What it found |
|---|---|
| Nodes' reports and the map late by up to 400 ms, and slow syncs | [A move refused by a stale report](bugs/reshard-refuses-by-a-stale-report.md), in seven tests |
| Six tests on one core, and then servers that start up to 2.5 s late | Tests that gave `accept-loss` before the restarted node had registered. The shard then came back empty, or on another node. They now call `WaitUp` first |
| A random process stopped for up to 450 ms, about once a second | Three tests that took a failover for a fault: a drained node stands in, a replayed refusal of an update names no key, and a lost history has a later epoch |

An open loop sheds calls when its own process has had no core for a second. The tests that allow no client error counted those, though no client had seen them.

**What did not help.** Eight loaded clusters on one core only time out. Under endless pauses `catena wait` rightly never ends, and a node is rightly called slow, so I left those tests alone.

**My own mistake.** The first fix put a pointer into a status that the simulator prints, so one seed gave two traces. I had not run the simulator.
