# Clients refused sound certificates, names and proxies

Area: clients. State: fixed.

**Found by** three model testers.

**How it showed.** TypeScript, Python and C# refused a CA that is no root. C# refused a node with two units in one part of its subject. A host name with its final dot failed the handshake, and Python could not pass Envoy.

**Cause.** Each language's TLS wants a root by default. C# skipped parts with several values. The dot went into the server's name, and Python greeted in HTTP/1.0.

**Fix.** All trust a chain that reaches any certificate of the CA's file. C# reads the subject itself. The dot goes only to the resolver, and Python speaks HTTP/1.1.

**Test.** One table in `certificates_test.go` runs through all three clients, and has forged chains too. Each has a test of the dot, and the proxy of Python's tests refuses HTTP/1.0.

**Cost.** None.
