# A deadline in an entry of level 0

Area: upgrades. State: fixed.

Seed 13732 of the simulator stopped a head that tried to log an expiry at level 0. A call is checked against the node's level, but a replica gets a new level a moment later, and a deposed one never. In between it took a put with a lifetime.

A head that still writes at level 0 now turns any change of a deadline away as retryable, and expires nothing.
