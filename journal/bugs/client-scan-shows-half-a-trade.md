# The clients' scans showed a sword twice or never

Area: clients. State: fixed.

**Found by** the model tester of defaults.

**How it showed.** With no fault, 122 of 600 scans in Go and 376 of 600 in TypeScript, while one sword was traded.

**Cause.** Each page had its own snapshot. Only [the command](scan-shows-half-a-trade.md) had been fixed.

**Fix.** `Scan`, `ScanReverse` and `scan` read one snapshot, and then yield it. Yielding pages and checking their guards at the end would have needed less memory, but a caller acts on each item as it comes, and nothing could be repeated for it. Reading page by page has a name of its own: `Browse` and `browse`.

**Cost.** A scan holds its range in memory, and has one deadline. The changelog has the upgrade step.

**Tests.** `TestAScanShowsNoPartOfATradeThatCommitsMeanwhile`, and its twin in TypeScript.
