# A flipped newline kept a node from starting

Area: storage. State: fixed.

**Found by** the model tester of disks.

**How it showed.** With one bit of `identity` flipped, the node refused to start although `identity-copy` was sound.

**Cause.** The rest of the first line was taken for an unknown format version, which is no damage and so does not fall back on the copy.

**Fix.** Only a number above this build's is another version. All else is damage.

**Test.** `TestAnyHarmToTheIdentityButAnotherVersionCostsNothing` tries every bit and every cut.
