# One client could take every place for clients

Area: security. State: fixed.

**Found by** a model that read the manual's caveats.

**How it showed.** One host opened connections until it was refused. The only connection of another host then got HTTP 503, for as long as the first kept its own.

**Cause.** Places and their memory went to whoever came first.

**Fix.** A port counts what each client holds, by host and certificate. When a call finds no room, the client with the most gives up connections, while it has over twice the caller's part and over a sixteenth of all. A fixed share would have limited a proxy, which is one client too.

My first version closed any connection. In a plain overload that would have turned a busy host's refusals into unknown outcomes, so one with a single call in progress stays.

**Cost.** On a full port, the greatest client's gRPC streams can be cut, with unknown outcomes for their calls. Each call takes the port's mutex once more. Callers behind one proxy and one certificate are still one client.

**Test.** `TestOneClientLeavesAPlaceForAnother`, `TestTwoGreedyClientsComeToRest` and `TestTheClientsOfACrowdDoNotDisplaceEachOther`.
