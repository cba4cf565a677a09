# Forwarding before the sync, or after it

A member can pass an entry on at once and send its mark later, or wait for its own sync and send both together. The first overlaps the three syncs, and takes six messages an entry. The second runs them in series, and takes four. The first profile had shown that messages and wake-ups cost more than the store, so I expected the second to win under load.

Both are in commit 46300e4 (`TRIAL_FORWARD_AFTER_SYNC`), and the next commit removes the variant.

## Method

`scripts/measure.sh "--memory 20GiB" "trade --realms 300 --steps 2000,300000 --duration 4s --warm-up 1s"`: five nodes on twelve cores and one disk, three runs of each case, in turn. The slow disk is the fault build with 2 ms added to every sync. Fault scenarios were using the same disk, so the p99 figures mostly show those; read the medians.

| Disk | Trades/s | Forwarding | p50 ms | p99 ms | CPU µs a trade | Socket writes a trade |
|---|---|---|---|---|---|---|
| Fast | 2,000 | before | 1.3, 1.6, 1.5 | 2.4, 8.9, 35 | 1,341, 1,279, 1,291 | 5.6 to 5.8 |
| Fast | 2,000 | after | 1.9, 5.3, 2.7 | 4.8, 75, 12 | 1,104, 931, 1,211 | 3.0 to 3.9 |
| Fast | 300,000 | before | 3.5, 4.3, 3.7 | 19, 17, 38 | 23.8, 21.9, 22.0 | 0.17 to 0.21 |
| Fast | 300,000 | after | 8.3, 27, 5.8 | 37, 222, 13 | 15.6, 14.2, 18.5 | 0.03 to 0.07 |
| Slow | 2,000 | before | 21, 8.0, 6.2 | 102, 46, 11 | 659, 976, 1,147 | 3.5 to 5.3 |
| Slow | 2,000 | after | 18, 37, 16 | 31, 279, 28 | 746, 520, 679 | 1.6 to 2.7 |
| Slow | 300,000 | before | 11, 18, 9.7 | 182, 48, 17 | 16.1, 14.6, 17.6 | 0.05 to 0.07 |
| Slow | 300,000 | after | 22, 103, 20 | 41, 542, 37 | 12.8, 11.5, 13.3 | 0.01 to 0.03 |

One slow run that forwarded after the sync shed 106,589 trades.

## Choice

Forwarding before the sync stays. Forwarding after it saves a quarter of the CPU at 300,000 trades/s, but its best median is 1.5 to 2.6 times the other's best in every row, and the main number is bound by the wait. The saving comes mostly from the larger batches that a longer round trip makes, and at the peak both designs have those.
