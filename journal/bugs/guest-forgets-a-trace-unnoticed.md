# A guest ran a call whose trace it had dropped

Area: request IDs. State: fixed.

**Found by** a model reviewer, who read the code.

**How it showed.** Only in a test. A home with older rows got the repeat of an old call that asked for no keep, and the guest paid again.

**Cause.** A trace that goes raises its shard's earliest call, and only homes looked at that.

**Fix.** A guest turns such a call away too, and offers a new beginning.

**Cost.** A first attempt that is over an hour old can need that offer from a guest, as it already could from its home.

**Test.** `TestAGuestRefusesACallWhoseTraceHasGone`.
