# A restore to a time can order overlapping commits otherwise than a read did

Area: backups and archives. State: not changed.

**Found by** a model tester's checker, with values of 2 MB. The tester took it for a fault of the checker. It is real, and needs no wrong clock.

**How it shows.** Commit A runs at its head, and takes half a second to pass its chain. Meanwhile commit B, on another shard, is sent and answered, and a read sees B without A. A restore to a time between the two has A without B, which no read could have seen.

**Cause.** A commit's time is when its head ran it, and reads see it once it is committed.

**What still holds.** Such commits overlap, so neither caller can have acted on the other's answer. The restore has whole commits, each with all that were answered or read before it was sent.

**Not guaranteed.** The guarantees now say so. Only a part of the second option was built.

| Option | Why not |
|---|---|
| Give the time at the commit | It is part of the entry, on which expiry and IDs depend. A second time would need its own pass of the chain, and a new head could not know it |
| A read waits for all entries that its head has run | Every read, at any replica, would ask the head and wait for the slowest write |
| Offer only times at which no commit was under way | Under load there are none |

No change to the archive or the restore alone can cure it. A read leaves no record, so a run in which it saw B without A has the same logs as one in which A was quick and it saw A without B. A cure must change what reads or writes wait for, as the second row does. [The same holds for a wrong clock](../times-in-order.md#what-a-wrong-clock-still-does).

**The attempt.** In `countConfirmation`, a round of reads waited for the end of the replica's own log, and not for its commit point. The bug then showed in none of three runs of its test, and the tests of the chain and the replica passed. I took it out again:
- That test has one replica. Any other member may not have received the slow entry yet, so the bug would stay while its test passed. The head's confirmation would have to carry the end of its log, which is a message of level 2.
- Every read would wait for all the shard's writes under way, and stop while any member's disk stalls. That cost was not measured.

**Test.** `TestARestoreAmidOverlappingCommitsGivesWhatAPowerCutCouldHaveLeft` checks what is promised instead.
