# In TypeScript an ID never ended once its function had thrown

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** A daily ID was free again in Go, and cancelled for good in TypeScript.

**Cause.** A resolve in JSON or gRPC had no time to be kept, and no beginning.

**Fix.** It takes both, and an update sends them. That replaces the probe with which it checked a cancellation.

**Test.** "an update in doubt trusts a cancellation only if its ID cannot have been forgotten", and "an ID that an update has cancelled ends like any other".

**Cost.** Two fields in the schema, and `ResolveTxn` in Go. Through a node of 0.6.0 the cancellation still lasts for good.
