# Confirmed reads against leases, and the tail against all members

A confirmed read asks every other member whether the epoch still stands, which trusts no clock. A lease lets the tail skip that for a while. I wanted the price of trusting no clock.

The lease is in commit 46300e4 (`TRIAL_LEASES`), and the next commit removes it. A round of confirmations lets the tail read for 100 ms, and is renewed at half time. Only the reading side was built. A safe lease would also make every failover wait those 100 ms out, and would rest on clocks that do not stop, which a paused virtual machine's does.

## Leases

`scripts/measure.sh "--memory 20GiB"` with `read --realms 100 --steps 500000,0 --duration 4s`, and `read --realms 1 --via blocking --in-flight 1`. Five nodes on twelve cores, the load on eight others, three runs each, in turn.

| | Confirmed | Lease |
|---|---|---|
| One get at a time, p50 ms | 0.29, 0.26, 0.25 | 0.10, 0.09, 0.10 |
| 500,000 gets/s, p50 ms | 0.69, 0.62, 0.53 | 0.33, 0.34, 0.33 |
| The same, p99 ms | 1.9, 1.2, 1.0 | 1.5, 1.6, 1.6 |
| The same, server cores busy | 9.0, 9.1, 9.0 | 5.4, 4.1, 4.6 |
| Peak, million gets/s | 2.06, 2.38, 3.15 | 2.09, 3.00, 2.52 |
| Peak, CPU µs a get | 4.4, 3.8, 2.9 | 2.9, 2.2, 2.5 |

So trusting no clock costs one more round trip, and about twice the CPU while there is CPU to spare. Rounds run back to back, so their cost does not grow with the rate: nine cores were busy at 500,000 gets/s and at 3 million. The peaks overlap, and both left cores idle, so the one client set them. Confirmed reads stay.

I had expected the difference to show in the p99. It does not.

## One hot shard

`NODE_CORES=4 scripts/measure.sh "--memory 20GiB --nodes 3" "read --realms 1"`, with and without `--spread`, from one client, three runs each.

| | Tail | Spread |
|---|---|---|
| Million gets/s | 1.11, 0.88, 0.85 | 1.32, 1.38, 1.22 |
| p50 ms | 16, 2.5, 2.7 | 0.68, 0.67, 0.75 |
| CPU µs a get | 1.2, 1.7, 1.9 | 3.4, 3.3, 3.7 |

With spread reads the waits are short, so the servers were not the limit; the performance page has the run with more clients. The tail stays the default, because three members that each confirm with the other two cost twice the CPU, and most shards are not hot.
