# A second recovery raised a false alarm

Area: recovery. State: fixed.

**What was wrong.** After a restart of the whole service, a recovery doubts the epochs after the last that opened. If its chain failed before it opened, the next recovery doubted all that followed its own end, even with a running member to prove that end. A node with uncommitted writes of the last open epoch then got an alarm.

**How it showed.** In one of some 400,000 seeds.

**The fix.** With such a member, a rift that lay beyond the last open epoch stays there. `TestASecondRecoveryWithASurvivorDoubtsNoMoreThanTheFirst` fails without that.
