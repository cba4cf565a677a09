# `accept-loss` opened the history that was to be given up

Area: recovery. State: fixed.

**Found by** a model tester.

**How it showed.** A rebuilt shard had two histories. The operator stopped the nodes of one, as the status advised. The power went, and those nodes booted first. The status no longer named two histories, and `accept-loss` opened the wrong one.

**Cause.** The command had only a shard's number, so whichever nodes were up made the choice. A new leader also saw no rival in nodes that had not reported to it.

**Fix.** The operator names a node: `accept-loss SHARD --keep NODE`. That is needed once any node has shown an entry that the history within reach lacks. The shard's record already has what each node has shown, so no new state was needed. `recover --without` is not offered then. The client's rule against renewing the call after a node's return is gone, since the service now decides.

**Rejected.** A recorded mark that rivals were seen would need a new level. Choosing while both histories are up would change how every recovery picks its ending, so the other nodes must still be stopped.

**Cost.** A script that chooses a history must add `--keep`. The record cannot tell a rival from a later part of the same history, so an absent node that has shown later epochs calls for `--keep` too.

**Tests.** `TestNodesThatChangeSidesDoNotChooseAHistory` and `TestAnAcceptedLossIsNotRepeatedForTheOtherHistory`.
