# Sharing out open files

## The problem

A node stops when it cannot open a file of its log or of a database. Its port took 16,384 connections whatever the
system's limit was. Under a limit of 256, 306 silent connections, streams or idle HTTP connections made the servers run
out. So did two HTTP/2 connections that asked for the status, because each question opened connections to the members,
and so did backups that nobody read. `internal/check/outside` has each case.

## Options

| Option | Result |
|---|---|
| Retry a failed open | Not tried. Pebble ends the process on some failures, and the files never come back while clients hold them |
| One smaller limit on the port | Not tried. The node stays up, but a returning peer and the operator wait behind the clients |
| A second port for servers | Not tried. It changes every deployment |
| Classes on one port | Chosen |

A connection shows its class only with its first request. So the port must always be able to take one more, and closes
the oldest that has said nothing for 250 ms. Without that grace, a crowd of real TLS handshakes would close each other.
A question that finds the clients' places taken is answered and closed. A call is refused, since closing its connection
later would leave its outcome unknown. The gateway's own client counts as a server: otherwise its callers could take the
places that their calls need.

An idle stream of a Go client took 24 KiB of a node's memory (2,048 streams, resident size). A node allows one for each 64 KiB.

## A wrong guess

I first gave Pebble's file cache and the lookups a sixteenth of the limit each, and left a fixed three eighths for the rest.
The tests with four shards passed. Then I ran `bench trade` on 45 replicas under a limit of 1,024, and the nodes exited.

| | Fixed shares | Now |
|---|---|---|
| Held by the 45 databases at rest | 360 | 360, set aside first |
| Most tables seen open | 467, against 128 planned | 84 |
| Most files seen open | 887, on a node that survived; 20 clients | 615; 50 clients |

Pebble's cache cannot close a table that an iterator uses, and 32 readers each use one in every layer. No cache size bounds
that. So package `handles` sits under Pebble, closes a table's file between two reads, and opens it again by name.
Under the units' limit it never has to.

## Threads

No connection or call has a thread, and the most that I saw under that load was 38. The one count that callers controlled
was that of checkpoints being deleted, so those now take turns.
