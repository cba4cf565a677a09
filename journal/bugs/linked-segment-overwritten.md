# Dead segments were written over under another hard link

Area: storage. State: fixed.

**Found by** the model tester of disks.

**How it showed.** A stopped node's folder was copied with `cp -al`. The node ran on, and overwrote the copy's log.

**Cause.** The log recycled its dead segments by a rename, past the spare pool's check of the number of links.

**Fix.** After the rename the log looks at the file, and makes a new one unless this has one name and its full length. Sending every segment through the pool was no answer, since the pool keeps nothing on a disk that is low, where recycling matters most.

**Test.** `TestADeadSegmentIsRecycledOnlyIfItIsAsTheLogLeftIt`.
