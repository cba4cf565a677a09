# A feed in Python or C# never caught up beside quick writers

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** The manual's loop did not end, 6,000 transactions after its opening.

**Cause.** Each page was a new request, whose `caught_up` is about the time of that request.

**Fix.** If a page has not caught up, the client reads the stream `Follow` until that has, and then asks for pages again.

**Test.** `test_a_feed_catches_up_beside_quicker_writers`, and its like in C#.

**Cost.** A stream that breaks starts with a new goal, as in TypeScript.
