# A long range condition held up other partitions' writes

Area: memory and overload. State: fixed.

**Found by** the model tester of the clients, and the model tester of overloads.

**How it showed.** Trades in other partitions fell to a fortieth, and their saves waited until the long commit had ended.

**Cause.** A slice ends its batch, and the long call stood second in each. The head took no large write at all while its store had many waiting.

**Fix.** New calls go before resumed ones, unless that has just cost those their turn. The trades then ran at half their rate. A crowded store refuses only the large writes of partitions that already wait there. The client lets one large write of another partition pass those that fill its window.

**Test.** `TestManyCallsRunBetweenTwoSlicesOfALongOne`, `TestSavesThatWaitForALongCallHoldUpNoOtherPartitions` and `TestAPartitionsLargeWritesKeepNoOthersBack`.
