# Forgetting and importing IDs left no line in the audit

Area: security. State: fixed.

**Found by** the model tester of guards.

**How it showed.** `forget-ids` was logged only as an export, and an import of IDs not at all.

**Cause.** The audit went by HTTP paths, and these calls travel in the Go protocol.

**Fix.** One function gives each kind of call its role. The head audits every kind that needs an admin, which is also the default for a new kind. One line stands for a caller's calls of one partition in one entry.

**Cost.** One comparison for each write.

**Test.** `TestTwoGamesShareACluster/audit`.
