# The scenario `disk-full` took a replay for a refused write's effect

Area: tests. State: fixed.

**Found by** the full CI, at a load of about 200 on 32 cores.

**How it showed.** The trial `other-program` failed once with "a write that was turned away had taken effect". Its history was linearizable and its audit right. Its folders were gone with the test.

**Cause.** Not proven. The check repeated the refused write once there was room, and failed if the answer was a replay. A replay is also the right answer if the client sends that repeat twice, as it does when the chain changes. Chains do change just then: they did in each of 8 crowded runs in which I looked. The other explanation, a false `RETRYABLE`, would be a wrong answer. I looked for it in about 100 runs on crowded cores, with a read of the key before the repeat. None had the key, and none had a replay either.

**Fix.** The check no longer relies on the flag. It waits until another write to the same partition is applied, and then the refused write's key must be missing. After the repeat it must hold the value. A false refusal still fails it, and so does an ID that was used up.

**Test.** The scenario itself.
