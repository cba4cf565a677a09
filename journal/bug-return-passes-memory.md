# A node that returns under load passes its memory (open)

**Found by** the model tester of the promises, in the last check.

**How it showed.** Three nodes of 128 MiB had 96 shards, and 200 to 400 callers wrote values of 399 kB. One that was killed and started again reached 133 to 154 MiB, against 121 and 123 with no kill. The machine was very crowded.

**Cause.** By a heap profile: 30 MB were entries that replicas had read from their own logs. Such a read waits for no room, since only applying its entries frees memory, and it returns at least one whole entry. All 96 replicas read at once.

**Fix.** None was tried, for want of time. A replica could take its permit to apply before it reads.

**Test.** `TestANodeOfManyShardsThatReturnsUnderLoadFitsTheLeastBudget`, marked as a known bug that depends on timing. It showed in one of two runs, with 142 MiB.
