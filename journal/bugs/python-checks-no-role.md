# Python's gRPC connection did not check the server's role

Area: clients. State: fixed.

**Found by** reading the code.

**How it showed.** Any certificate of the CA with a node's host name could have served its calls. Only the greeting, on another connection, was checked.

**Cause.** gRPC for Python does not show the server's certificate.

**Fix.** Python's `ssl` makes every connection, and gRPC reaches it through [a tunnel](../python-tunnel.md).

**Test.** `TestCertificatesInPython`, in "no role beyond the greeting".

**Cost.** The event loop encrypts and copies each message. The tunnel's entry has the numbers.
