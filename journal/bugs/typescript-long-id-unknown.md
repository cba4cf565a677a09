# TypeScript called an ID that is too long unknown

Area: clients. State: fixed.

**Found by** a model tester, who resolved a name of 129 bytes. Go says that it is invalid.

**Cause.** Only the node checked the length, and a resolve is in doubt from its start.

**Fix.** The client checks it. It has no cost.

**Test.** `calls.test.ts`, among the arguments that are refused.
