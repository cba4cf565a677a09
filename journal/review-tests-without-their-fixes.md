# Tests that nobody had seen fail

These tests were written with their fixes, and only run with them. Another model took each fix out of a copy, and ran its test once. All failed.

| Test | What was taken out | How it failed |
|---|---|---|
| `TestASnapshotDuringAWriteIsNotOverlaidWithAnOlderChangeOfMembers` | The handler stepped Raft itself | The members were a joint configuration |
| `TestMessagesDoNotPileUpWhileAWriteWaits` | The same | The member took 512 batches |
| `TestUpIsReadyAfterANodeWasRemoved` | The change to `up` | It had not ended after a minute |
| `TestAComparisonWaitsForTheOneUnderWay` | The wait | The second comparison was refused |
| `TestACommandGetsNoOverviewFromBeforeItsQuestion` | The comparison with the question's time | The cluster was asked only once |
| `TestAnUnknownOutcomeCanBeResolved` | The quoting for the shell | The hint lacked the single quotes |
| `TestAnIDThatWasTooOldStaysSoUnderAnotherClock` | The record of that answer | A late attempt was applied |
| `TestUTF16IsTakenOnlyAsItIs` | The refusal of lone surrogates | Keys were changed |
| `TestAChosenKeyOverrulesNoOther` | SHA-256 | A line was left out |
| `TestRememberedGuardsCountAgainstTheBudget` | The guards' part of the cache | The cache counted nothing |
| `TestABackupAndARestoreReserveTheirMemory` | The scan's reservation. The restore's stayed | A scan had reserved nothing |
| `TestACommandThatPausesKeepsNoOtherWaitingAndMissesNothing` | The end of a stint | The scan kept its memory |
| `TestAlertRules` | `CatenaShardsRestricted` | The alert did not fire |
