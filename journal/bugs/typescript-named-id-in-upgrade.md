# A node of 0.5.0 refused every named ID from TypeScript

Area: upgrades. State: fixed.

**Found by** a model tester.

**How it showed.** With one such node of three, a third to a half of the trades were invalid.

**Cause.** The client always sends `began_at_ms`, and a node refuses a field that it does not know.

**Fix.** After that refusal it sends the write without the field, as the Go client does at level 0. It cannot go by the level, since a proxy may hide the map.

**Test.** "a node of an earlier release gets a write without its beginning, unless the ID must end".

**Cost.** One more round trip through such a node. The fallback and its test went with the support for nodes before 0.7.0.
