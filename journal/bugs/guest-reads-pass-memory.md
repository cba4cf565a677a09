# Large reads over several partitions passed the memory budget

Area: memory and overload. State: fixed.

**Found by** the model tester of guards and stress.

**How it showed.** 200 callers each read 400 kB from 16 partitions. Nodes of 256 MiB reached 500, and answered about one read in 10 s.

**Cause.** A home asked all guests with no room set aside. Guests then turned parts away for want of theirs, and the calls began again.

**Fix.** From level 2 a Prepare says how long a reply it has room for, and a guest with more votes only the length. It still takes its hold, so the lengths that make a read invalid are those of one instant. The home frees the guests, waits on the new account `votes`, and asks again. `forwarded` would not do, since replies that hold `reads` wait for it. The same load now reaches 207 MiB, and 346 reads are answered. A read whose guests return over 64 KiB costs a further round, and they run their parts twice.

**Test.** `TestAHomeReservesMemoryBeforeItsGuestsSendLargeReplies`, `TestLargeReadsTakeTurnsAtTheMemoryForVotes`.
