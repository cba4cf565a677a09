# `txn --id` refused a document with `keep_id_ms`

Area: commands and monitoring. State: fixed.

**Found by** a model tester.

**How it showed.** It said that two equal IDs differ, or that `keep_id_ms` needs an ID.

**Cause.** The comparison included the time to be kept, and the document was checked before it had the flag's ID.

**Fix.** The flag's ID comes first, and only names are compared.

**Test.** `TestNamedIDsEndAndMoveWithTheirRealm`.

**Cost.** None.
