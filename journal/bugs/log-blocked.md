# A log that nobody read stopped shards

Area: commands and monitoring. State: fixed.

**Found by** a model tester, before the fixes began.

**How it showed.** With one node's standard error on a full pipe and another node dead, shards took no writes, and status said that they did.

**Cause.** Log lines were written by the goroutine that made them, in a replica's step too.

**Fix.** Lines go through a queue of 4,096. Those that find it full are lost, and counted in a later line. A process that ends waits a second for the queue. Cost: a SIGKILL or a panic can take the last lines with it.

**Test.** `TestServersWorkWhateverTheReaderOfTheirLogDoes` and `TestAStuckReaderCostsLinesWhichAreCounted`.
