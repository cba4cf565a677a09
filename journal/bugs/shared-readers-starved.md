# A process that was short of CPU stopped reading its answers, and stayed so

Area: clients. State: fixed with a limit.

**Found by** a model developer, in a benchmark.

**How it showed.** After a step that was too much for a loader with 139 clients on one core, its gets took 10 s in the next step too. The other loaders' took 3 ms.

**Cause.** The loop that reads a process's many sockets gave way after 2 ms, as a node's does. It then waited behind the ticks and writes of all clients, which are many because answers are late. In a profile, ticks had 40% of the core and reading 3%.

**Fix.** The loops of a client's process do not give way. The runtime still takes their turn after 10 ms.

**Result.** Six loaders were offered 25,000 trades/s each, and then 11,000. The three without the fix had a p99 of 9 to 11 s in the second step. Those with it had 25, 26 and 187 ms.

**What is left.** One of those three still fell 10 s behind during the overload. Each client bounds the share of a core that its own ticks take, and nothing bounds those of a hundred clients together.

**Test.** `TestAListenerKeepsItsTurnWhileItHasTasks`.
