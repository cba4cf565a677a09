# A host's name made every caller pass as a server

Area: security. State: fixed.

**Found by** the model tester of the gateway's fixes.

**How it showed.** A node of 128 MiB in TLS was named `catena-server-1.example`, and had 4,000 callers. A probe that connects as a server got in 4 of 7 and 0 of 6 times. With the name `db1.example` it got in every time.

**Cause.** It came with [letting servers in first](crowd-keeps-servers-out.md). `startsAsServer` looks for `catena-server` anywhere in a connection's first 512 bytes, and so finds it in the server name of TLS and in the header `Host`. No caller is then dropped from the queue.

**Fix.** The token is `catena/server`, which no host's name can hold.

**Test.** `TestAHostsNameMakesNoCallerAServer` failed before the fix. It covers the header only.
