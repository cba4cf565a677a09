# `restore --partition --as` erased acknowledged keys

Area: backups and archives. State: fixed.

**Found by** a model tester, from a model's review of the code.

**How it showed.** With no fault, a client's first write to the target was applied, the command exited with 0, and the key was gone. A full partition was also replaced while its own restore had it closed.

**Cause.** The command checked for emptiness before it took the lock, and took a closed partition for an empty one.

**Fix.** It checks under [its lock](../partition-lock.md), after older holds have settled, and the shard takes the next step only under that same lock. The lock says whether the partition has been changed, and by what.

**Cost.** A copy takes three cuts of its shard. A partition that gets its first key just before the lock is closed for the time of one.

**Test.** `TestACopyErasesNothing`.
