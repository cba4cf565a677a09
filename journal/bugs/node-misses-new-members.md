# A node that was away while all members were replaced never found the service again

Area: failover and repair. State: fixed.

**Found by** a lead in the project's notes, which was then shown on real processes.

**How it showed.** A node was paused while `replace-member` moved the three members to new addresses. It woke, and stayed down until it was restarted with new flags, although the manual says that running nodes learn the addresses by themselves.

**Cause.** Only members told a node of other members.

**Fix.** A node without a leader already took newer maps from other nodes. Their list of members now comes along, with its generation and version. It is taken only from a service that the node's folder may follow.

**Cost.** One more field in the protocol. A node that is restarted with only old addresses has no map, and so still needs the new `--membership`.

**Test.** `TestANodeThatMissedTheReplacementOfAllMembersLearnsOfThemFromAPeer`.
