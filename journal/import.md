# An import that replaces nothing

Importing an old export over a live realm replaced balances and gave a sword two owners. Now another value stops the import, unless `--overwrite` is given.

- **Guards alone were not enough.** They stop the import at the first batch with a clash, after other batches have added their keys, and those added keys are the duplicated items. So a pass that only compares comes first, and the guards cover writers who come after it.
- **"Absent or equal" is not a condition that the protocol has.** A batch is sent with each key guarded as absent. After a conflict it is read, and sent again without the keys that are equal. That is also how a rerun finishes an interrupted import. A new operation would have saved a rerun one round trip, for a change to the stored fingerprints.
- **Two lines for one key.** The later wins, so the earlier must be neither written nor compared. A set of all keys would take gigabytes for 60 million. A key above all earlier ones of its partition cannot be a repeat, so only the others are kept, and an export has none.

A million counters in 1,000 partitions, one run each on 3 nodes, on 32 cores at a load of 40: 1.7 s before, 2.6 s now, 2.8 s for a rerun, and 1.7 s with `--overwrite`.
