# The load generator

## The problem
The servers aim at about a million trades a second, and the load gets six cores: 6 µs a trade for drawing it, the
client, the histogram and the ledger. A generator that falls behind also hides waits, unless it times each call from
when it was due.

## What was built
- A few workers own reusable slots whose callbacks are bound once. A callback only stamps the time and hands the slot
  back; the worker does the ledger and the histogram. A test holds that path to zero allocations.
- A blocking caller is the same worker with one slot, so all five ways of calling share the pacing and the accounts.
- Realms, players and kinds of call come from alias tables. The ledger holds sums, which do not depend on the order of
  the answers, so it needs four atomic adds and no lock.

No other design was built. With `GOMAXPROCS=6`, 200 realms and 5 s on a shared 32-core machine, this one offered
1,073,868 trades/s from 3.8 cores (one run, with the profiler on). About 60% of the profile was inside the client.

## Calls in flight at the peak
One 2 s run each, 100 realms, on 12 cores that other jobs were using heavily:

| In flight | Trades/s | p50 ms | Server CPU µs a trade |
|---|---|---|---|
| 1,024 | 83,137 | 11 | 18.8 |
| 4,096 | 121,205 | 25 | 12.0 |
| 16,384 | 163,042 | 59 | 10.9 |
| 65,536 | 182,400 | 100 | 9.6 |

The first default was 16,384. The curve had not gone flat there, so the default is now 65,536.

## Pacing
The open loop sleeps on Go's timers, for at least 250 µs. At 500 trades/s its p50 was 1.94 ms, where one blocking
caller saw 1.25 ms just afterwards; a timer that wakes late is the likely cause. Spinning would take a core from the
client, and the error counts against Catena, so it stays.

## The search for a p99
The first version bisected on single short trials. On a busy machine one spoiled trial sets the upper bound for good:
a search whose peak was 300,008 trades/s ended at 286, and failed at 358/s with a p99 of 27 ms next to 7 ms at 262/s.
A failed trial whose median is within the limit now gets a second chance. The verdict is still one run of the full
duration, and a failed one is never repeated at the same rate.

## Wrong guesses
- The inner loop of the open loop compared with the end of the phase by `>`, and so sent one call too many when it
  was behind. The test that counts every due call found it.
- A read benchmark on freshly loaded players checks nothing, since every balance is the same. It trades first.
