# A partition's restore dropped IDs that had to stay

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A name was used twice, and the partition went back to between the uses. A gift to another partition was then paid twice, and a cancelled ID ran.

**Cause.** The restore wrote every ID of the wanted time, last, over the newer rows.

**Fix.** It changes only the rows of what it undoes, and each once. Whether a row stays follows from its verdict. So an ID that an operator has forgotten since the time no longer comes back either.

**Cost.** The command keeps the names of the partition's named IDs since the time in memory.

**Test.** `TestAnIDThatMustStayIsNotReplacedByAnEarlierUseOfItsName`.
