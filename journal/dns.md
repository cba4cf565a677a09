# DNS and the limits on dials

## The problem

Limits on dials are 0.4 to 2 s, so that a dead peer is noticed. They included the look-up, and each retry began a new one.
With mock servers that took 3 s, or a first server that never answered, a cluster of host names had no node up after 60 s.

## Options

| Option | Result |
|---|---|
| Longer limits | Not tried. They would slow every failover, and search domains multiply the resolver's wait |
| Start each limit after the look-up | Not tried. Every redial would still pay 3 to 5 s, and Raft's messages would stop for that long |
| Let the look-up outlast the dial, and keep its answer | Chosen. The three redial loops and their limits needed no change |

A kept answer can be out of date, and a refused dial counts as proof that a run is gone. So a dial still waits 100 ms for a new
answer, and with healthy DNS it acts as before.

A new process knows no host. It finds a seed and then a head, and twice 5 s is the whole default time-out. So after 1 s
a look-up also asks the servers after the first. Only a success counts from those.

| Five nodes, one run | Look-ups of 3 s | A dead first server |
|---|---|---|
| The cluster's start | 7.0 s | 3.4 s |
| A node and a member return | 4.4 s | 6.1 s |
| `catena put` | 6.2 s | 1.7 s |
| `catena status` | 3.1 s | 1.2 s |

## Dials end with their requests

`net/http` lets a dial go on after its request, in case a later one can use it. Against a frozen TLS peer it never ends:
20 questions took a member from 22 open files to 41. Now a dial has its request's context. The price is that a request
whose limit is shorter than a handshake never gets a connection. The members' survey waits only 400 ms, and under TLS needs
three round trips. So its questions run on for the second that Raft's messages get, and the next survey finds the connection.
