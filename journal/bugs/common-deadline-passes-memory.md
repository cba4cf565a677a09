# A common deadline took an idle node far past its memory

Area: memory and overload. State: fixed with a limit.

**Found by** a model tester of the core.

**How it showed.** 120,000 keys in 90 shards reached one deadline. Keys and partitions had names of 1,000 bytes. A node of 128 MiB took 303.

**Cause.** The sweep took its pages by count, in all heads at once. The pages, their calls and their fetches were in no account.

**Fix.** Each sweep holds a lease on the account `collection`, and a page ends once it has used half of what is free there. A sweep never waits for memory, since due keys hold up calls. With none left it takes pages of 16 KiB.

**Cost.** That sweep is about five times as slow. I guessed that small pages were the cause, and tried larger ones, on busy cores:

| Least page | Peak, in MiB | Keys a second |
|---|---|---|
| Before | 303 | 15,000 to 18,000 |
| 16 KiB | 130 to 141 | 2,600 to 3,500 |
| 128 KiB | 139 | 2,900 |
| 384 KiB | 155 | 4,200 |

So the least page matters little. In a profile half of the time went to collecting garbage. 400,000 keys with short names took 4.3 s, and 5.7 s before.

**Limit.** The peak is still up to a tenth over the budget. I did not find out what holds that.

**Test.** `TestTheSweepsOfAllShardsShareTheLedgersMemory`.
