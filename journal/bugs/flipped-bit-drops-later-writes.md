# One flipped bit in a save dropped all later writes of its shard

Area: storage. State: fixed.

**Found by** the model tester of large values.

**How it showed.** The last copy of a shard had one wrong bit in a save that had been sent ahead. After a restart the shard served 61 of 571 confirmed trades, with no alarm.

**Cause.** A start takes a bad value for a torn end unless a mark calls it synced. Marks were logged only when a ticket had waited for the value, and a value that is sent ahead is synced before it has a ticket.

**Fix.** Values are [no longer sent ahead](saves-fail-on-slow-disk.md), so each gets its mark. A start also uses evidence that was always there, which covers the logs of 0.6.0 and a mark that another shard's slow draft holds up: a later entry whose commit point has reached the record. An entry that was already committed when it was logged proves nothing about this disk, and may still be torn.

**Cost.** None.

**Tests.** `TestDamageToAValueThatWasWrittenAheadIsNoTear` and `TestDamageToACommittedValueIsNoTearWithoutAMark` fail without it. `TestAValueThatCommittedWithoutThisLogMayBeTorn` guards the other side.
