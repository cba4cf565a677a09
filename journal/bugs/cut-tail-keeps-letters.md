# A tail that was cut off from another chain lost every letter

Area: several partitions. State: fixed.

**Found by** a model tester, who cut all but the head of one chain from the nodes of another.

**How it showed.** With no node outside the two chains, every call over both shards waited for a repeat. A commit's p99 was 590 to 680 ms instead of 5, for as long as the cut lasted. No answer was wrong.

**Cause.** [The tail sends letters](../the-tail-sends.md), and chose their detours as a head does, which never leads through the head. Its receipt then had the head drop its own copies.

**Fix.** A tail sends letters only straight to the other head. If it doubts that link, or does not know the chain, its receipt leaves the entry's letters to the head. The tester's script then had a p99 of 10 ms, against 13 with no cut. A run just before that still failed the script's limit, while a crowded machine gave even local commits 150 ms.

**Tests.** `TestATailLeavesItsLettersToTheHeadWhileTheirWayIsInDoubt`.
