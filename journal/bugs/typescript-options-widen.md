# TypeScript dropped a floor or a filter of the wrong shape

Area: clients. State: fixed.

**Found by** two model testers, of the public interfaces and of the clients.

**How it showed.** `run.scan("alice/")` gave the whole partition, `add(key, -50, 0)` had no floor, and `partitionPrefixes: undefined` followed every game. A `partition` in a run's scan read that partition, and filed its keys under the run's own, which then stored a wrong balance.

**Cause.** Options were spread, so anything passed for an object with nothing set, and unknown names travelled on.

**Fix.** One function checks every argument of options: it is an object, has only known names, and none is unset. A third tester found that its copy still dropped the getters of a class, so it now reads each known name.

**Cost.** A program that passes a wider object gets `INVALID`. An add pays for one check.

**Tests.** "options of the wrong shape widen nothing" and "options may be the getters of a class".
