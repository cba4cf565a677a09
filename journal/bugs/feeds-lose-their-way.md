# Feeds ended at a member, fell behind, and missed new nodes

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** A member's address ended a Python or TypeScript feed as `INVALID`. A TypeScript consumer that took 50 ms for each batch fell minutes behind, and one that only followed was cut off once all nodes had been replaced. A Python feed that was connecting outlived `close`.

**Cause.** A member's 404 counted as final. TypeScript handed over each response by itself, and only its calls refreshed the list of nodes. Python's survey told of its end only if it was not cancelled.

**Fix.** A 404 leads to another address. TypeScript joins the responses that have gathered, and its feed refreshes the list. The survey always tells of its end.

**Test.** `changes.test.ts` has a case for each of the first three, and Python has `test_a_feed_that_is_connecting_ends_with_its_client`.

**Cost.** None.
