# A second restore listed what the first had undone

Area: request IDs. State: fixed.

**Cause.** `restore --partition` listed every transaction since its time. An operator who settles each line would have paid twice.

**Fix.** A restore leaves a receipt in the feed, with the time that it went back to. The next follows the present state and the wanted one back through the receipts until they meet, and lists what only the present one has.

| Option | Why not |
|---|---|
| Leave out all before the last restore | That one may have gone back less far, or brought transactions back |
| The time goes in the step that opens the partition | A command that dies just after has printed nothing, and its repeat would then print nothing too |
| Print before opening | A reader that stalls would keep the partition closed |

So the receipt follows the list. No command can know that its reader has kept the list, and `--relist` is for one that has not.

**Tests.** `TestWhatIsUndoneIsTheDifferenceOfTwoStates`, `TestARestoreListsOnlyWhatItUndoesItself` and `TestAListThatWasLostComesAgain`.
