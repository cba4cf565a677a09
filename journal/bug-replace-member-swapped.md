# `replace-member` with swapped addresses exited with 0

**Found by** the model tester of the operator's tools.

**How it showed.** `replace-member NEW OLD` succeeded and replaced nobody.

**Cause.** "The first is no member and the second is one" counted as a repeated call, even if the second was the dead member.

**Fix.** It counts as one only if the second answers. Otherwise the call is refused, and names the order.

**Test.** `TestReplaceMember`, which failed before the fix.
