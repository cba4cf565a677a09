# Parking, and rounds that never finished

With [seats](seats.md), nine nodes of 2 cores still broke a p99 of 10 ms at twice their median. A throwaway drew a dozen settings at random every 300 ms, and a fit took their effects apart.

| Change, in percent | p50 | p90 | p99 | Servers' CPU |
|---|---|---|---|---|
| Loops spin for all their locks, at 120,000 trades/s | −10 | −9 | −9 | +1.5 |
| A round finishes its writes before the next begins, at 110,000 | −7 | −8 | −9 | −0.3 |
