# After a fork, Python did not see its node's connection end

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** A program forked a pool of workers that never used Catena. After its node was killed and restarted, a commit with 3 s was `UNKNOWN` on a whole cluster.

**Cause.** The tunnel passed the node's end on by closing its socket. The children held copies of that, so gRPC saw nothing.

**Fix.** The tunnel shuts its sockets down, which acts on every copy. Only the process that made it does so, or a child would end its parent's connection.

**Test.** `test_the_caller_gets_the_nodes_last_bytes_and_its_end` and `test_the_node_sees_it_close`.
