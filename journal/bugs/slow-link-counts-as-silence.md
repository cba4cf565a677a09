# Python and C# cut a connection that was busy with a large call

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** On a link of 5 Mbit/s, a value of 4 MB needs 6.7 s of the 10. After 4 s they said that the node was silent, and began again.

**Cause.** Only a whole answer counted as life.

**Fix.** Any byte from the node counts. During an upload those are its updates of the window. We do not count bytes that leave, since new calls to a dead node would keep it alive.

**Test.** `test_a_node_that_sends_bytes_is_not_silent`, and its like in C#.

**Cost.** Python's plain connections now take [the tunnel](../python-tunnel.md) too.
