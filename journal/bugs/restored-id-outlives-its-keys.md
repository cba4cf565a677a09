# A payment was lost after a restore of a partition was undone twice

Area: request IDs. State: fixed.

**Symptom.** A payment applies. Its partition goes back to before it, then forward to after it, and then to the time in between. The gold is gone, but the payment that is delivered again replays as applied.

**Cause.** A restore forgot only the named IDs whose commits it saw after its time. The second restore had put the ID back with no commit.

**Fix.** Every named ID that anything has written after the time is forgotten. Refusals, cancellations and commits over several partitions from after the time are then put back from their own records.
