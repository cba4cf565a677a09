# Python's `AsyncClient` reported ten payments and made one

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** `gather(*(client.commit(txn.with_id(o)) for o in orders))` succeeded ten times. Nine IDs had no outcome.

**Cause.** `commit` was an `async def`, so it copied the `Txn` only when its task started. By then every call saw the last ID.

**Fix.** `commit` and `read` are plain functions that copy their arguments and return a coroutine.

**Test.** `test_a_call_is_fixed_when_it_is_made`, and a like case in C# and TypeScript, which were right.

**Cost.** A bad argument raises at the call, and not at the `await`.
