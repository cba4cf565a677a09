# At level 1 a cluster refused its own export

Area: upgrades. State: fixed.

**Found by** a model tester.

**How it showed.** After any `forget-ids` in the shard, `import` said that it needs level 2.

**Cause.** The export had the earliest call as a mark of level 2, and an import asked that level for every mark.

**Fix.** The earliest call has the form of level 1, and that level adopts the marks of its own form.

**Cost.** None. A mark of level 1 is a hash with its partition's name in it, so it still holds only under that name. Its ID's name is gone, so no import can hash it anew.

**Test.** `TestLevel1AdoptsTheMarksOfItsOwnExport`, whose part `renamed` is marked.
