# An open connection outlasted its certificate

Area: security. State: fixed.

**Found by** the model tester of defaults.

**How it showed.** A writer read and wrote 30 s after its certificate had ended.

**Cause.** Only the handshake looked at the time.

**Fix.** A server closes each connection when its caller's chain of certificates ends. A check in each request would have missed the streams, which are one request. Servers get no exception, since a node's certificate has the most rights.

**Cost.** A connection that was opened before a renewal is made again once, at the old certificate's end. A cluster whose certificates were not renewed now stops then, and not at its next failure.

**What it broke.** A model tester saw renewed servers show their ended certificates, once with the eviction of a sound node. All links closed in one moment, and only the first handshake waited for the files. Now all do when the certificate is at its end. The same tester saw an export fail, with a clear error, because it had begun under the old certificate. That follows from the fix, since an export's streams cannot resume.

**Tests.** `TestAConnectionEndsWithItsCallersCertificate` and `TestNoHandshakeGetsAnEndedCertificateWhileItsRenewalIsRead`.
