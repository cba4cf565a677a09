# A file could take over the bytes of another

Area: disk space. State: fixed.

**Found by** the model tester of disks, by reading. It was never shown on real processes.

**How it showed.** In a test, a file of 3 bytes came back with another file's content behind them.

**Cause.** On an ext4 that root has filled, a file moves into a blank of the reserve. A crash between that copy and its rename left the content in the blank, and the next file was copied over it.

**Fix.** A blank that has content is deleted, and the file takes the next. Cutting it back would free the very blocks that it is kept for.

**Test.** `TestNoFileMovesIntoABlankThatACrashHasLeftHalfWritten`.
