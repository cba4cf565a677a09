# After a rebuild, a sound copy behind a trimmed table could not assemble

Area: recovery. State: fixed.

**What was wrong.** A member's database ended at the last entry of an epoch, and its table had been trimmed up to the next. A rebuilt service knew nothing of that epoch, and took the database for one that may be of another history. The only other copy had a scarred log, so the shard asked for `accept-loss` with nothing lost.

**How it showed.** In one of some 100,000 seeds, with tables of three epochs. A real table has 128.

**The fix.** A database that the log follows with no gap is of the log's history, as the replica and the assembly already assume. `TestADatabaseThatItsLogFollowsIsOfTheSameHistory` fails without that.
