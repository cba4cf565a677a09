# Mutual TLS and the gateway's limits

## TLS is off until it has certificates

No default can supply those, and the demo must start with one command. So a process without them listens only on loopback. `--insecure` lifts that, for a test on a network that nobody else reaches.

## A server checks its own certificate

With a wrong host name, role or CA, a node started without complaint, and only its peers could have said why
they would not talk to it. Now it verifies its certificate as they would: at the start, where it exits, and at
each reload, where it keeps the old files. A client checks only the dates, since its CA may rightly differ from the servers'.

## Renewal keeps the key

A new key and a new certificate are two files, and a reader can meet one without the other. Keeping the key makes
a renewal one rename, and lets `catena certs` promise never to overwrite a key. The reload still copes with
two files, by keeping the last pair that matched.

## A full gateway refuses, and does not queue

Any number of 16 MiB bodies could be in decoding at once. I considered two ways to bound them, and built only the second.

- Reserve the announced length, and wait for room. gRPC announces no length in its headers, a slow sender would hold
  room that it does not use, and a waiting HTTP/2 stream keeps its bytes in the connection's window, where they
  block the very calls that it waits for.
- Charge bytes as they are read, and refuse the call that does not fit. Small calls have room of their own.

Bytes alone are no bound: an empty operation is 2 bytes on the wire and about 100 in memory, by the size of its
struct. So both codecs count elements before they decode.

## A wrong test

The test of a fourth node expected 6 replicas on each of 4 nodes, and waited for ever at 4, 8, 8 and 4. The planner
was right: the new node shared one of three racks. The guides now say so.
