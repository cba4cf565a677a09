# `replace-member` with swapped addresses exited with 0

Area: commands and monitoring. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** `replace-member NEW OLD` succeeded and replaced nobody.

**Cause.** "The first is no member and the second is one" counted as a repeated call, even if the second was the dead member.

**Fix.** A seat records whose place it took, and only a call that names that address is a repeat. Any other is refused, and the error names the order. A first fix asked only whether the second address answers; the next tester swapped the addresses while the old member still ran.

**Test.** `TestReplaceMember`, which failed before the fix.
