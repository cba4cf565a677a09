# An open connection outlasted its certificate

**Found by** the model tester of defaults.

**How it showed.** A writer read and wrote 30 s after its certificate had ended.

**Cause.** Only the handshake looked at the time.

**Fix.** A server closes each connection when its caller's chain of certificates ends. A check in each request would have missed the streams, which are one request. Servers get no exception, since a node's certificate has the most rights.

**Cost.** A connection that was opened before a renewal is made again once, at the old certificate's end. A cluster whose certificates were not renewed now stops then, and not at its next failure.

**Test.** `TestAConnectionEndsWithItsCallersCertificate`.
