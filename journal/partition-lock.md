# The lock of a partition's restore

Six bugs came from one design: a lock was always granted, had no owner, and left no trace. The command guessed the rest from an archive that lags.

## The rules

- A lock has an owner, a count of steps, and its content: intact, part of a copy, or torn. The content only rises, also when another command takes the lock over.
- A step is logged only in the state that it names. Taking the lock names a version of the shard, since nothing else is left of an earlier lock.
- The shard remembers who has opened a partition lately, so a repeated last step differs from an overtaken one.
- Giving up is never refused for space. It opens an intact partition as it was, and any other empty. The command does so by itself unless keys are gone. Then only `reopen --empty` does, since clients would take the partition's keys for missing.
- A lock of 0.6.0 does not say what was done under it, and counts as torn.

## Rejected

- **The head checks emptiness as it logs the step.** A record cannot wait for the disk, as a call can. The command reads a cut under its lock instead. The shard takes the next step only if that lock has stood throughout, so the answer is still true.
- **A counter for each partition.** It would be a row that stays for ever and must be read from disk. One version for the shard costs only a retry when two restores begin together.
- **Refusing the old steps at once.** That was tried, and [stranded a partition](bugs/upgrade-strands-closed-partition.md) in a rolling upgrade. Heads refuse them from level 2 on.

## Not checked

The simulator does not run these steps. A seeded test delivers late and repeated ones to one replica, and the promise checker runs restores on real processes under faults.
