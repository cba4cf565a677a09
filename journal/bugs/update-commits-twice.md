# One TypeScript update committed two runs

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** With a delayed commit and `forget-ids` during the call, it paid 200 for 100.

**Cause.** The look at the ID knew nothing of the doubt, took the offer to begin again, and so moved the beginning of all runs.

**Fix.** The doubt and the beginning are one object, and one function moves the beginning.

**Test.** "no look at its ID moves the beginning of an update in doubt".

**Cost.** None.
