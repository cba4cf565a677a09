# A JSON retry without a time applied again once its ID had ended

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** The same bytes with `keep_id_ms`, sent again after the end, paid twice.

**Cause.** Without `began_at_ms` a retry is byte for byte a new call.

**Fix.** The mark of an ID that such a commit has recorded stays for good, and turns away every undated request. A plain resolve meets marks too, so it no longer calls a write cancelled whose ID has just ended. After an unknown outcome with `--keep-id`, the command advises that resolve, and no repeat.

**Test.** `TestAnUndatedRetryNeverOutlivesItsID` and `TestNamedIDsEndAndMoveWithTheirRealm`.

**Cost.** At level 2, a JSON or gRPC program needs `began_at_ms` to use a name again. Without it each ID leaves a small row for good.
