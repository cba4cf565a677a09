# A scenario failed now and then, for a line that was never written

Area: tests. State: fixed.

**Found by** CI.

**How it showed.** `power-loss --kestrel` ended with "0 times a node lost unsynced writes, so the scenario did not test one". That looked like chance. But the last release counted 20 in each of four runs, and the present code 0 to 6.

**Cause.** The log had gained a queue, so that a blocked reader stops no node. A node that loses its power logs how many writes it undid and kills itself at once, and the line was usually still in the queue. The writes were undone all the same.

**Fix.** That line, which only a build with the tag `faults` has, goes straight to standard error. The count is 20 again, and the scenario is unchanged.

**Test.** `TestScenarios/power-loss-kestrel`.
