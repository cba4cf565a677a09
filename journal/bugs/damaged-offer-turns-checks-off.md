# Damage to a connection's first bytes turns its checksums off

Area: security. State: fixed.

**Found by** a model that read the code. A model tester then showed it with a relay, in 4 of 4 runs.

**How it showed.** Without TLS, a relay zeroed 60 bytes of the offer of checksums, or changed five and delivered the offer in two pieces. The connection went on unchecked, with nothing logged, and a bit that was flipped later was stored.

**Cause.** A caller took any answer in HTTP as "this server knows no checksums", which served release 0.7.0 and proxies that read HTTP. A server gives just such an answer to an offer that is damaged beyond recognition. If the answer also closed the connection, the caller dialled again with no offer at all.

**Fix.** A caller goes on only after the consent. The fallback and the second dial are gone. No threshold of wrong bytes could have done this, since a server cannot tell a ruined offer from a stranger's request. Only the caller knows that it made one.

**Cost.** Without TLS, this release's programs no longer reach a server of 0.7.0, or one behind a proxy that reads HTTP. The error names both causes. gRPC, JSON and older Go clients are served as before.

**Test.** `TestNoDamageToAnOfferTurnsChecksOff` and `TestAServerThatDeclinesChecksIsNotCalled`. They replace a test that tried 40 bytes in one piece, and one that demanded the fallback. Tests' own servers now agree to checksums, through `testport.Server`.
