# A tail sent datagrams to an address that had not proved itself

Area: clients. State: fixed.

**Found by** a model tester, with network namespaces.

**How it showed.** A client ran in a container on its head's machine. On the tail's machine, another container had the same address. That one had never spoken to a node, and got some of the client's answers. They were sealed, so it could not read them.

**Cause.** The head names the address that the client has proved to it, and the tail sent to any such address. A private address can mean another machine from there.

**Fix.** A node sends for another only to an IP address from which a client has proved a path to itself. Its receipt tells the head if it has left any out, and the head then sends them at once. Two clients with the same private address can still get each other's sealed datagrams, which they drop. The trials then end the relaying.

**Tests.** `TestANodeRelaysNothingToAMachineThatHasProvedNoPathToIt`.
