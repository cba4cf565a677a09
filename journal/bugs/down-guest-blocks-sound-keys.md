# A guest that was down made a key of a sound shard unwritable

Area: several partitions. State: fixed.

**Found by** the model tester of calls over several partitions.

**How it showed.** 200 callers named one key of a sound guest, and a shard that was down. Local writes to that key took 10 s, and some failed.

**Cause.** Each call in the line kept the key for its whole patience, which counted from when it got its hold.

**Fix.** A guest's silence counts from when it was asked. A call that gets its hold later than that frees it at once. This needs no list of shards that are down, which a head could not keep by partition. A call whose two guests both take over 100 ms needs a second round.

**Test.** `TestCallsThatWaitForAGuestThatIsDownKeepNoOtherKeyInTurn`.
