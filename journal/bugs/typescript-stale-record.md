# The TypeScript client asked only one machine of a name

Area: clients. State: fixed.

It dialled the first IP address of each name. With a stale record in front, a client without a pin wrote to the cluster at that address, and a pinned one never found its own. The same fault had just been seen in the Go client.

It now asks every IP address of a name, and counts each as a machine. The test "a name's stale record leads no call to another cluster" failed before.
