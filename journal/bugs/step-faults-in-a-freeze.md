# `promisecheck --steps` waited for a commit in a frozen cluster

Area: tests. State: fixed.

`--steps --seed 902` ended with "no node stopped as it sends done". A quarter of the episodes are dealt once more in a freeze, where no commit is decided, so no node ever came to that step. Such an episode now stops the node at an abort, which ends each read over several partitions.
