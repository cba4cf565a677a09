# Connections are outside the ledger

**Found by** the model that fixed the gateway's memory, with more connections than the script for HTTP/2's buffers has.

**How it showed.** A node of 256 MiB reached 247 MiB with 1,900 busy gRPC connections, and 296 with 3,500. One of 128 MiB reached 133 with 1,900.

**Cause.** A connection's buffers and goroutines are reserved nowhere, and a node admits more connections than its margin holds.

**Attempt.** A lower cap on connections did not help. It is open.

**Test.** `TestAllTheConnectionsThatANodeAdmitsFitItsBudget`, marked as a known bug.
