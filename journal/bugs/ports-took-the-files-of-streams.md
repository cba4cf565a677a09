# A process with many Go clients ran out of open files

Area: clients. State: fixed.

It was in no release.

**Found by** a model tester of the paths that calls take.

**How it showed.** One process had 250 clients, three nodes and a limit of 1,024 files. About 15% of its calls failed, since it could open no connection. With 0.8.0's client it had 765 files open, and no call failed.

**Cause.** Each client opened a UDP port for each node, up to one for each core. That doubled its files.

**Fix.** All clients of a process together have at most one port for each 32 files that it may open. A client gets more than one only while the process has few. One that gets none uses its streams.

**Test.** `TestTheClientsOfAProcessTakeFewOfItsFilesForPorts`.
