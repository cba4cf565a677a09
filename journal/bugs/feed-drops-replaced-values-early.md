# The feed dropped replaced values early

Area: the change feed. State: fixed.

**Found by** two model testers. A save older than `--keep-values` was omitted as soon as it was replaced. With `--keep 4h` and the default of 15 minutes, an archiver that was away for 16 lost saves.

**Cause.** The floor of the values rose by the time of the write. The manual counted from the replacement, which nothing records, since a write does not read what it replaces.

**Fix.** Values have no age of their own. They stay with their records, within `--size` and the disk's room. `--keep-values` is accepted and does nothing. Going by the version that the row has now would not do: a save that is rewritten each minute would never free its old values.

**Test.** `TestReplacedValuesStayUntilTheirOwnFloor`.

**Cost.** Disk: up to `--size` of replaced values in each shard. The stored settings keep their form.
