# An assembler said that it was stuck while its snapshot arrived

Area: recovery. State: fixed.

**Found by** the model tester of the core, by reading. It was shown in a unit test, and not on real processes.

**Cause.** After one pass over its sources had failed, an assembler reported itself stuck until it had new entries or had installed a snapshot. A large snapshot takes longer than the service's patience, so a working assembler was passed over.

**Fix.** The report ends when the next snapshot begins. Each pass that fails renews it.

**Test.** `TestAnAssemblerIsNotStuckWhileItTriesASnapshotAgain`.
