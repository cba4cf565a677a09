# An ID that was forgotten at level 1 applied again after an import

Area: upgrades. State: fixed.

**Found by** a model tester.

**How it showed.** A late attempt was too old in the source, and paid again in the target.

**Cause.** A mark of level 1 has the partition in its hash, so it was void under another name. And heads of release 0.6.0 leave marks out of an export, and do not heed those that they import.

**Fix.** Under another name, such a mark becomes that of every ID in the partition. `export` and `import` refuse IDs while a node of 0.6.0 runs. At level 2, the export of that release gets the marks without asking.

**Cost.** For the rest of the mark's hour, that partition turns away new named IDs without `began_at_ms`.

**Tests.** `TestLevel1AdoptsTheMarksOfItsOwnExport`, `TestAnExportOfTheLastReleaseGetsTheMarksOfLevel2`, `TestOnlyARunningNodeOfTheLastReleaseBarsACommand`.
