# An erasure dropped a remnant that was for good

Area: request IDs. State: fixed.

**Found by** a model reviewer, who read the code.

**How it showed.** Only in a test. An import brings a dated outcome beside the remnant of an undated use, and that outcome is erased. An hour later the undated call ran again.

**Cause.** The erasure's remnant replaced the present one.

**Fix.** It is joined with it, apart from an end that is yet to come.

**Cost.** None.

**Test.** `TestAnErasureLowersNoRemnant`.
