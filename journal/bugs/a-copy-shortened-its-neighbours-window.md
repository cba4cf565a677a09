# A copy shortened its neighbours' window

Area: request IDs. State: fixed.

A model tester copied a partition from a cluster with an ID window of 10 s into one with 24 h. An hour later, an applied ID of another partition of that shard was TOO_OLD.

The copy's tombstones and stand-ins kept the source's deadlines, and the end of one takes the whole shard's edge past its ID. The copy now extends them to the new cluster's window.

`TestACopysTombstonesOutlastItsNewWindow` shows it. Cost: those rows stay for that window.
