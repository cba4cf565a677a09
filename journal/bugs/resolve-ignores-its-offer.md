# With a fast clock, an update that gave up took its whole timeout

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** Its second delivery threw, and ended as `UNKNOWN` in TypeScript, Python and C#. Go got the first outcome.

**Cause.** The node answered its resolve with `UNKNOWN` and another beginning. The dispatchers repeated every `UNKNOWN` unchanged.

**Fix.** An answer with an offer ends the attempt, so the call can take it.

**Test.** `test_an_update_that_gives_up_takes_the_offer_to_its_resolve`, and its likes in C# and TypeScript.

**Cost.** None.
