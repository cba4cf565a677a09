# A restore into 0.5.0 broke the IDs of commits over several partitions

Area: upgrades. State: fixed.

**Found by** a model tester.

**How it showed.** The restore exited with 0, and those IDs could not be read.

**Cause.** Their verdicts name their guests, which level 0 cannot read, and the manifest's level did not count that.

**Fix.** It does now. Since manifests of 0.6.0 do not, a restore into a cluster of level 0 also looks at every row before it begins.

**Cost.** Such a restore reads its backup once more. `export` and `import` remain as a way back.

**Test.** `TestAnIDWithGuestsNeedsLevel1`.
