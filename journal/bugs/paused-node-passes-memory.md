# A node passed its memory after a pause

Area: memory and overload. State: fixed with a limit.

**Found by** a model tester, once: 272 MiB of 256, after SIGSTOP and SIGCONT under a load of large values.

**How it showed again.** It did not. With 24 to 100 shards, values of 4 MB and pauses of 2 to 6 s, the paused node of the unchanged program had 226 to 243 MiB.

**Likely causes.** A paused node comes back as a joiner of all its shards. Its heap profiles had two things that the ledger lacked, and either could explain the 272.

1. 34 MB were entries read back from its own log, as in [a node that restarts](return-passes-memory.md).
2. 62 MB were batches from other nodes' logs. A joiner reserved 2 MiB for each, but a batch has at least one entry, and is in memory twice as it arrives.

The [margin of the heap](large-values-borrow-the-margin.md) was also too small with many shards.

**Fix.** A fetch reserves a floor of the ledger, between 2 and 8 MiB, until its size is known. In the run that showed the second cause, the node's highest live heap fell from 112 to 70 MiB.

**Cost.** A node of 256 MiB fetches about five batches at once instead of sixteen.

**What is left.** A source has no account for the batches that it serves. Each joining node asks for only so many, and no source stood out in these runs.

**Test.** `TestJoinersFetchNoMoreThanTheGreatestValuesLeaveRoomFor`.
