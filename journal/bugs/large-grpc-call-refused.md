# A legal gRPC call of 4 MiB was refused on a node of 256 MiB

Area: the gateway. State: fixed.

**Found by** a run of `TestScripts` under the race detector, whose nodes were then given 2 GiB.

**How it showed.** One of four callers with the greatest requests got `unavailable`.

**Cause.** A body in HTTP/2 could not wait for memory, since its unread bytes would have used up the connection's window. Nor could a large answer in a batch or a stream.

**Fix.** The connection's window has room for those of all its requests, so bodies wait. One read of a batch or a stream at a time waits too, and reads again. The contract's tests are back on one node of 256 MiB.

**Test.** `TestTheGreatestSavesOfOneConnectionWaitTheirTurn` and `TestALargeReadInABatchWaitsForMemory`.
