# Two checks of the simulator blamed sound runs

Area: tests. State: fixed.

**Found by** the simulator, with seeds of release 0.6.0. All three pass with these changes to that release. The product is unchanged.

**Seed 21217165: a false alarm.** Under a seal, a node's clone showed a newer table than the original did when it woke. The service therefore did not let the original vouch for the end of history, and a late node got an alarm for two writes beyond that end. That is right, since a machine that is rolled back with its memory looks the same. The check took any run that had not restarted for a survivor. It now leaves out a run if another run of its node has shown a newer table. The simulator notes those tables itself, as it delivers the reports. My first form read them from the service's record, and a model reviewer saw that a wrong record would then excuse itself.

**Seeds 7100001 and 7100012, with 140 nodes and 100 shards: a member is behind.** Each probe writes to all shards, and each head commits an entry of its own up to a second later. So at most moments some member had an entry to apply. The check allowed for those entries only if its last look happened to fall between two. It now also does if the last probe was answered within the time that they can follow it. All members must still be level, and all chains silent, once the probes have stopped.
